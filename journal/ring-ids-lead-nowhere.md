# A merged ring's id leads nowhere, and rings change with no transfer (U2, U10)

**Found by** a tester of analysts' work.

**Merges and splits (U2).** `Succession` forgot every match but the best. A ring now carries the ids that merged into it and
answers to them, and a new part names its origin. Test: `RingAnswersTest.aMergedIdLeadsToItsHeirAndAPartNamesItsOrigin`.

**No transfer (U10).** Each round samples under new pseudonyms, and weak candidates' members follow the sample: 205 of 338
were new or changed. The first fix proposed the last round's groups again if no bank's count and sum of transfers had moved. One transfer between two new
accounts brought the noise back: 68 of 100 were new or changed.

Now each bank keeps checksums of its accounts' and payees' weights in its label table (`Activity`). If few have changed, the hub asks which of the old and new groups have such an
account, and takes the search's word only there (`Incumbents`). That makes 0 of 100, and replaces the first fix.

- Randomness keyed by lasting ids was not tried: the hub must not be able to link pseudonyms, and the draw at one account depends on its neighbours'.
- Letting last night's groups compete every night was not built. The hub has only the noisy sample to choose by, so a margin for the incumbent would hide a
  real new member of a large ring, and each night's new sample would still add weak groups.
- A bit for every row would have saved a round trip, but would show the hub both ends of a lone transfer.
- A payment that is reversed in full leaves its bank no ghost to mark, and a ring that it had hidden would have stayed hidden. So a row's checksum covers which banks pay it.
- A group that just qualified could drop out on the repeat, because `links` is published in tenths. Both rounds now judge by the published figure.
- With groups of accounts, a member could come to share a vertex with an outsider. The hub at first searched anew, and a tester of nightly results saw that in three
  repeats of four. Banks now read their last table before they form groups, and keep those members alone.

**What is left.** When most accounts have new payments, nearly every candidate has such a member, and weak ones follow the sample as before. A group that one sample missed stays
unlisted until one of its accounts changes, or a night is not quiet.

**Cost.** Every round passes once more over a bank's edges, exchanges three more tables by seat, and stores up to 256 KiB more. A quiet night takes another round trip, a second watchlist and
about three bytes a member. The hub can then link a ring's members at a bank, as a set, to the night before, and learns which sets had payments.

**Tests.** In `RingAnswersTest`: `withNoNewTransfers…`, `aTransferBetweenOtherAccountsChangesNoCandidate`, `onlyCandidatesAtAccountsWithNewTransfersChange`, and two that show what must still change.

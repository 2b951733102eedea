# A merged ring's id leads nowhere, and rings change with no transfer (U2, U10)

**Found by** a tester of analysts' work.

**Merges and splits (U2).** `Succession` forgot every match but the best. A ring now carries the ids that merged into it and
answers to them, and a new part names its origin. Test: `RingAnswersTest.aMergedIdLeadsToItsHeirAndAPartNamesItsOrigin`.

**No transfer (U10).** Each round samples under new pseudonyms, and weak candidates' members follow the sample: 205 of 338
were new or changed. Now a bank whose transfers and settings are as last time says which rows were in which group. If all do, the hub proposes
those groups instead of searching, and the banks score them as ever.

- Letting last night's groups compete every night was not built. The hub has only the noisy sample to choose by, so a margin for the incumbent would hide a
  real new member of a large ring, and each night's new sample would still add weak groups. So one new transfer brings the noise back:
  after one between two new accounts, 68 of 100 candidates were new or changed. That is open, and `RingAnswersTest.aTransferBetweenOtherAccountsChangesNoCandidate` shows it.
  A fix needs banks to know which accounts' edges changed, payees at other banks included, and has not been tried.
- A group that just qualified could drop out on the repeat, because `links` is published in tenths. Both rounds now judge by the published figure.
- With groups of accounts, a member could come to share a vertex with an outsider. The hub at first searched anew, and a tester of nightly results saw that in three
  repeats of four. Banks now read their last table before they form groups, and keep those members alone.

It costs a message from each bank, and in a repeat about three bytes a member. The hub can then link a ring's members at a bank, as a set, to the
night before. Test: `RingAnswersTest.withNoNewTransfersNoCandidateIsNewOrChanged…`.

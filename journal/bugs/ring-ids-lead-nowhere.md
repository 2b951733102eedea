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

## A rewired ring was missed on a quiet night

**Found by** a tester of clients. Six payments through clearing accounts were reversed, and booked again from member to member. The ring was not listed, though another seed listed it.
A seat's checksum covered its weights but not their other ends, so every member looked untouched. It now covers both. That costs a bank one more table by vertex, and its halo, in each round.
Test: `RingAnswersTest.aRingIsFoundOncePaymentsThroughOtherAccountsAreCorrected`.

## Busy nights: built, measured and left out

The buckets cannot serve on a busy night. In the test's graph about one untouched seat in seven shares a bucket with a changed one, and a candidate has dozens of seats. So each bank also kept a checksum of each
candidate's own members, and the hub had the unchanged ones summed again, to see what outsiders had paid them. Those whose sums were the same stayed, unless a fresh group with two or more other accounts took a member.

These are three graphs like the test's, after 5,000 payments between new accounts, and with eight new rings planted on ordinary accounts in each.

| The fresh group wins | Steady, of 264 untouched | New or changed with no member touched | New rings found, of 24 |
|---|--:|--:|--:|
| Always, as today | 81 | 222 | 24 |
| With the higher score | 214 | 99 | 24 |
| With twice the score | 255 | 67 | 22 |
| Never | 264 | 59 | 22 |

Weak groups overlap, so the hub cannot tell one that holds a new ring from another sample's view of the old accounts. No rule that found all new rings kept nine in ten steady. And after 1,500 payments spread evenly over the 4,000 accounts,
one candidate of about 900 was untouched, so the lists' figures were the same as today's. The price would have been a round trip on most nights, a new format for the checksums, and telling the hub the rows of dormant candidates every night.
Not tried: searching again without the dormant candidates' members.

The cause is that the search reads a sample. Two trials went at that: a far denser sample, and a search that ignores edges with less than some share of their lighter end's weight, since those are the ones that chance decides.
These are the candidates that were steady, on two graphs like the test's:

| Least share | ε = 0.5 | ε = 0.1 |
|---|--:|--:|
| None, as today | 50 of 197 | 108 of 203 |
| 10% | 45 of 192 | 101 of 194 |
| 20% | 50 of 177 | 156 of 173 |
| 30% | 34 of 35 | 28 of 29 |

I had expected the dense sample to end it, but half still changed. Weights are rounded by 9% and ties go by pseudonym, which probably reorders the joins. The last row is steady because it lists a sixth as many.
It could not see four accounts that each pay four others alike. So a fix needs exact weights at the hub, or the same draw and order each night, and the promise on raw edges rules out both. The bug stays listed.

## Ids were only as lasting as the list

A round compared its candidates with the last round's alone. So one round that listed none, such as one weighted by count, gave every ring a new id in the next: 0 of the first ten kept theirs.
Two more faults had the same cause, that a ring off the list was known nowhere. The page of a merged ring showed its heir's past and "0 left", and two rings that merged and parted again came back with one new id.

| Where to remember | Verdict |
|---|---|
| Compare with the last round that had the same settings | Mends only that symptom. A ring that leaks for a week, or falls off the foot of the list, is still renamed. |
| Search all kept clusterings | Lasts for `--keep` rounds, which is a rule of retention and may be 1, and reads seven tables a round |
| At the hub alone | It knows no accounts, so it cannot tell that a ring is back |
| The outcome names the unlisted rings, and each label table carries their members (kept) | Both are stored at every bank, so a hub needs only the last outcome |

A bank writes its table before it hears the outcome, so it cannot know which rings will be unlisted. It stores the members of all that the *last* outcome knew, and the next round drops those that are no longer needed.
It stores hashes, so that no account id outlasts the kept clusterings. They also find a ring whose accounts had left the graph meanwhile. A bank that lost a table says which rings it has forgotten; otherwise its members would count as having left and joined.

Matches went by the largest overlap. With old listings in the running that is wrong: after a merge, each part overlaps the heir as much as its own old self. They now go by the share of the union.

Likeness was asked only of the smaller of the two. So a town of 100 that came to hold a diluted ring of six went on under the ring's id, and a ring that came out of a town under the town's.
What they share must now be a quarter of the larger too. Other kin are noted as a merge or a split. Tests: `SuccessionTest.aTownDoesNot…` and `norDoesARing…`.

An outcome counts members by their bank's place, which shifts when a bank leaves. The hub now reorders the last one by name first, or `joined` and `left` could be wrong. Test: `SuccessionTest.aBankThatLeaves…`.

Weak candidates drop out every night, so a memory that forgets the oldest first would lose a strong ring within a few nights, and one that goes by rank alone would fill up with stale ones. It goes by their product.
In `SuccessionTest`, ten strong rings that are listed on a quarter of 60 nights keep their ids beside 400 new weak ones a night.

**Cluster ids** are left as they are. They must be 0 to k − 1 with no gap, so the id of a cluster that is gone is another's in the same round, and giving it back would rename that one.

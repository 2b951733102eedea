# One solver for all sizes

ARI is the adjusted Rand index. A *break* is a published round that misses a line of the Quality promise. The hard graphs are those of [the manual](../docs/methods.md#limits).
Tuning solved saved sparsifiers, and refined on the whole graph in place of the banks. Variants that lost were switches in a scratch build.

## The problem

The contest of release 0.4 had reserves, last resorts and a bar at the hub, and entered two independent runs where those were cheap. They never were at k = 2,000. On 112 hard graphs of 50,000 to 500,000 accounts, nine rounds broke,
and one published an ARI of 0.00. We first took the choice among drafts for the limit. The limit was the search, and the objective:

- **Votes cannot find close or faint communities in a large graph.** A pattern has to grow out of noise of size 1/√n, and a plurality vote freezes first.
- **What halves keep cannot tell true ones from noise.** Close towns keep 55% of their couple's votes, and a good cut through one sparse town 60% or more. The merit fuses both.

## Halving

Belief propagation at the spin-glass threshold settles both at once: noise fades there, and a true pattern grows. `Halving` runs it inside every community, with one byte an account. Given the true couples of the failing graphs, 40 steps parted them:

| Hub's sample | Firmness in single towns | In couples | ARI of the halves | ARI of 0.4's round |
|---|--:|--:|--:|--:|
| 34 nested towns, 55,000 accounts | up to 0.28 | 0.75 to 0.84 | 0.98 | 0.46 |
| 6 close towns, 72,000 | up to 0.11 | 0.68 to 0.69 | 0.88 | 0.53 |
| 16 close towns, 116,000 | up to 0.30 | 0.78 to 0.79 | 0.95 | 0.64 |

Repeated halving even found seven sparse towns in 263,000 accounts from a draft of pure noise (ARI 0.88 for 0.00). `Settling` is the same idea with many labels, and replaces `Smoothing`: on that graph's sketch it gave 0.91 for 0.86.

Both runs now reach nearly the same communities, so the choice hardly matters. The rule is merit alone. Asking also for 85% of the best grain changed no count in 2,240 rounds.

Each change alone, on 640 small graphs of tuning. The counts leave out the textbook's bound on chains, which broke in 5 rounds of the first two rows and 7 of the others. The last four rows are from shortly before the last fixes.

| | Refused | Breaks | Against `central` | ARI |
|---|--:|--:|--:|--:|
| Release 0.4 | 6 | 13 | 2 | 0.802 |
| With pieces that compete on merit, and a sketch in every contest | 7 | 8 | 0 | 0.806 |
| The new solver | 0 | 4 | 1 | 0.825 |
| Without halving | 0 | 38 | 5 | 0.792 |
| Without settling | 0 | 4 | 0 | 0.812 |
| Without the sketch | 0 | 5 | 1 | 0.822 |

The second row refused three sound rounds of the tests, and was not committed. A sketch in every contest of the new solver changed no count in 1,040 rounds, for 40% more CPU. It stays for cause: with 108 towns at 55% mixing it gives 0.90, and votes 0.38.

## Spare labels follow what a sample keeps

We first kept a draft of even pieces, which won if the others had under 85% of its grain. Its grain varies by 1.5% from search to search, so near the threshold the runs parted, by 3.4 times in one test. A test of conductances against it parted them too.
The mean share of an account's money on its heaviest edge is mostly within 0.01 on the sample and the whole graph, and predicts what pieces keep. With it `PiecePlan` replaces both drafts of pieces: 5 breaks for 7 in 743 rounds.

Likewise, cutting more communities until no piece came out badly broke five of six tests on shops. A community's room for pieces now follows from its degrees.

## What failed, and wrong guesses

| Tried | Result |
|---|---|
| Beliefs as the full lead over the runner-up | Heavily mixed towns melted into their banks: ARI 0.58 to 0.12. Half of the runner-up gives 0.79. |
| The same pull for a giant as for a small town | The giant ate the others: 6 breaks of the grain for 2 |
| Halving everything and joining again | A grid's conductance rose fourfold. Such a pass must now gain. |
| Keeping no halving that makes more weak clusters | 30 breaks for 21 |
| One firmness at every size | Small sparse towns reach 0.48 by chance. A threshold near 0.1 for large ones halved a true town of 3,000. |
| Ending once beliefs have faded | Noise swings, and does not fade to zero. A limit that saved time lost true halves. |
| One mean for all accounts | Shops and customers swapped beliefs for ever, and no town of shops was halved |
| Comparing finished partitions | Pieces of noise flattered a draft that had found too few communities |
| Spare labels for rings before pieces | 18 breaks for 19, for 45 lines |
| One cap for all of an account's votes | 24 or 18 breaks for 21, by the cap's size |

Refinement's evidence was damped edge by edge, so an account's second payment could say more than its first. One cap for all took breaks of the grain from 12 to 9.
We did not try the banks' exact sums: the breaks that we read came from unlike drafts, and not from a sample that misjudged one.

## On other seeds

Whole rounds in one process, judged by the independent checker's functions. Cells have the breaks and the worst ratio; for the grain, the worst share of the least allowed. The manual has the method.

| | Refused | Any break | `central` | Regularized | Textbook | Grain | ARI | Solver's CPU |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,000 small, release 0.4 | 11 | 39 | 2; 2.3 | 3; 2.3 | 27; 52 | 10; 0.89 | 0.808 | 161 s |
| Now | 0 | 32 | 3; 8.8 | 4; 2.7 | 24; 52 | 3; 0.33 | 0.823 | 51 s |
| 150 large, release 0.4 | 0 | 13 | 2; 2.4 | 2; 2.6 | 4; 4.7 | 7; 0.86 | 0.811 | 449 s |
| Now | 0 | 5 | 1; 4.6 | 0; 1.8 | 3; 4.7 | 1; 0.97 | 0.864 | 311 s |
| 16 public, release 0.4 | 0 | 0 | 0; 1.1 | 0; 1.3 | 0; 1.6 | 0; 1.08 | | 9 s |
| Now | 0 | 0 | 0; 1.5 | 0; 1.3 | 0; 1.6 | 0; 1.06 | | 11 s |

**The aims of no break against `central`, and of under 2% in all, are missed.** One fix came after we had read these small rounds, so they flatter a little: chains that the search left in one cluster had made it 36 breaks. The times are from a busy machine.
The five graphs that had led us here, on three new seeds each, broke in 0 of 15 rounds, and 9 with release 0.4.

The stand-in is not in doubt, and keeps ARI 0.995, all 200 rings and 8.0 s of the solver's CPU on one thread. With k a quarter too high it took 41 s for 44, of which halving had 17, before one settling was dropped. At 55% mixing the solver still takes over ten times as long as on crisp towns.

The manual's table is of a later run, in which no round was refused and the mean ARI was 0.83 on the small graphs and 0.86 on the large. Of its 28 small breaks, 16 have chains and 5 have rings. The large one has shops.

All 36 graphs without communities got the warning. So did 99 of the 1,000 small rounds and 7 of the 150 large ones.

## What is worse, and still open

- **No round is refused for quality any more,** and the worst small rounds are worse than before.
- **Rings that hold most of the money:** 11 of the 32 small breaks, for 6. A town's conductance hangs on which rings it gets. `mixedTownsWithRings(35)` passed in release 0.4, and is now a known bug.
- **Long chains with k too high:** 17 of the 32 are the textbook's bound there, as before. New is that a round may give a few labels to pieces or scraps that `central` gives to chains: the one large break against it, and 5.1 times on one of two graphs with ten towns and five chains. We suspect too few recuts along the chains.
- **Faint towns beside chains or rings:** a halving takes a chain's label in one run only, at up to 15 times.
- **Small towns beside a giant, with k too low,** can lose most of their grain.
- **Shops** have the other four large breaks.
- **A square grid's conductance is up to 17% higher** than with `Smoothing`. Random maps are as before, or up to 3% better.

**Tests.** `HalvingTest`, `GrainCeilingTest` and `RivalDraftsTest`, whose known bugs show the rings, the textbook's bound, the faint towns and the giant.

## Details that the manual leaves out

- Where the banks' order of rows shows communities, aggregates are built range by range, which is far cheaper.

# Halves of noise passed for communities (K5, K7, K9)

The contest that this page describes has since been replaced: see [one solver](../one-solver.md).

**Found by** the sweep after [the contest](one-draft-is-unstable.md) came in. Without groups, 11 of 2,369 rounds were over twice `central`, against 5 with release 0.3.

**Cause.** We kept every draft of both runs for 2,193 rounds, each with its true figures after the banks' refinement, and read the breaks. There were four causes.

| How it showed | Cause | Fix |
|---|---|---|
| The hub halved crisp towns, at up to 8 times `central` | A half of a crisp town keeps as many of its votes as a whole town does amid noise: 1.17 times a cut through noise, against 1.13 for true close towns. No margin can part those. | `Separation` judges two clusters by their own edges alone, where the figures are 0.73 and 0.9. An entry's grain counts only that far, in both runs. The sample's wider margin and its size are gone. |
| The hub found the towns and `central` did not, or the reverse | One run's first draft had fused some and raised no doubt, or its search was stuck | On a small graph, close communities or a chain with a label start a contest. The regularized run is the start of one more search. |
| Close towns had 0.947 of their grain | Pieces are made of aggregates that grew before any town was known | They are smoothed and searched twice. On those towns `central`'s Rand index went from 0.89 to 0.97. |
| The hub was near `central`'s likeliest draft, and far from the one that it took | Only the likeliest could refuse a round | Any that it may take can |

Where no pair is tight, the loosest pairs were also twice the regularized run's worst cluster. The hub may now give those labels to pieces of as few towns as can hold them.
On 51 first rounds that were near that bound, its breaks fell from 11 to 2, and the textbook's from 17 to 11, for 0.02 of their Rand index. `central` does not make this draft, and still breaks it in 13.

Each step alone, simulated on 1,482 rounds that were chosen to hold the earlier breaks, with one margin for both runs:

| | Against `central` | Regularized | Grain | `central`'s Rand index |
|---|--:|--:|--:|--:|
| None | 20 | 16 | 29 | 0.847 |
| A threshold on separation | 11 | 8 | 29 | 0.851 |
| A contest in every round | 18 | 16 | 25 | 0.848 |
| A search from the regularized run | 18 | 16 | 28 | 0.849 |

**On new graphs.** Of 1,498 rounds with new seeds, a third of them on four new shapes, 4 broke the bound against `central` and 1 was refused. Release 0.3 broke it in 2 of the same rounds,
so **the aim of none is missed**, and so is 0.3's figure. Counts this small say little: on the 2,193 rounds of tuning, the simulated breaks fell from 20 to 6. The grain broke in 6 for 0.3's 52, the regularized run's bound in 4 for 13,
and the textbook's in 25 for 35. On first nights `central`'s grain is 2.433 for 2.410, and its Rand index 0.847 for 0.850. Of 21 seeds of the close towns, one has 0.941 of their grain, and the others keep the promise.
An ordinary graph of 300,000 accounts has the same Rand index as before (0.995, and 0.993 with k twice too high) and all 18 rings.

**What failed.**

- A `central` that takes pieces more readily than the hub had 1 break for 6, and lost 0.02 of its Rand index. That passes by making the reference worse, so both runs have one rule.
- A search from the pieces that joins them again found the true towns in several graphs with chains. As a draft it more than doubled the refusals, and as a reserve the breaks.
- Letting trusted pieces win on merit lost a ring on a lattice, since merit gives rings nothing. A contest for every blurred draft split rings at k = 4.
- Without the rule that keeps reserves out where chains hold most labels, forty chains between two accounts broke the textbook's bound again.
- Judging each entry after three more sweeps of refinement, as the banks will make them, took the grain's breaks from 19 to 17 in 67 rounds on shops, and `central`'s from 1 to 2.
- The hub does not hold the banks' exact sums against its drafts. In the breaks that we read, the sample had told the truth about the hub's own drafts, and `central` had found another.

**Still open.** Towns that send a quarter of their payments to one neighbour are at the edge of what a sample shows, and one run may part them alone. Chains of very unlike amounts
have cheap cuts that one search finds. Where accounts pay only a few shops and k is three times too high, refinement drains the pieces, and both runs have about 0.8 of the least grain. On the test's graph this change made it worse: 0.62 for 0.82, as a check of the tests showed.

## No partition keeps both the textbook's bound and the grain

Take 15 towns of 100 accounts. Each account makes 20 equal payments, 15% of them to anyone. Two chains, with 779 accounts in all, pass the same amount, and k = 14. The figures are the independent checker's.

1. The textbook run's worst conductance is 0.0179, so no cluster may be over b = 0.0457. That run is not excused: its giant has 66% of the accounts, but its entropy is 2.19, and 2.17 would do.
2. The towns' own graph has λ₂ = 0.1286. A cluster with a share a ≤ ½ of their volume therefore cuts at least a λ₂ / 2 of it. The chains have 0.0262 of that volume.
3. Summed over all such clusters, Σa (λ₂ / 2 − b) ≤ 0.0262 b, so Σa ≤ 0.0645. That is at most 120 accounts, and all others of the towns share one cluster: 60.6% of the graph.
4. The grain is at most the entropy of the sizes, which is then at most 2.427. The regularized run's grain is 2.709, and 0.9 of that is 2.438.

So on this graph the promise cannot be kept. Such graphs are a narrow band: in most breaks of that bound we have no proof, and keep the towns because the textbook's partition is useless.

**Cost.** A contest has two smoothings and one recut more. On a small graph it has up to two more drafts, and starts more often. With k twice too high, the round on 300,000 accounts took 28 s of CPU for 26, in one run on a busy machine.

**Test.** `RivalDraftsTest`: `withKTooHighTheHubTakesAPartitionThatKeepsEveryBound` with seeds 3, 6, 7 and 11, `closeTownsAtTheirHomeBankStayApartAmongMoreNoise`, now at the promised 0.95,
and `spareLabelsGoToPiecesWherePairsWouldBreakABound`. Three tests there show what is open.

## Small clusters were held to what a half keeps

300 exact triangles with 89% of their money were all called noise, and so were 1,768 of 2,000 clusters at a Rand index of 0.89. Each was held to the best *bisection* of a random graph, though noise keeps far less in many small parts.

The warning now uses the first-moment bound. A set with a share p of the votes, which keeps a share r of its own, is beyond chance if (d / 2) KL(r ‖ p) > log(1 / p), where d is the effective degree. For a half that gives 1.67 / √d, against Parisi's 1.53 / √d.
At k = 2,000 and d = 8 it asks for 0.33, where the old rule asked for 0.54. A cluster is reported as weak only if it fails both. We did not add a test on money: with heavy-tailed amounts, noise keeps most of its money in small sets too.

All 48 new graphs without communities, at k from 2 to 400, still get the warning. Of 1,000 small hard graphs 58 get it, for 104.

**Tests.** In `HalvingTest`: the triangles, and 300 small towns with and without communities.

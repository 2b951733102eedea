# Why a round and `central` part

φ is mean conductance on the raw graph and ARI the adjusted Rand index. *Rounds* are whole in-process rounds at ε = 0.5, with one to
three hub workers. *Before* is cd6224b. Variants that lost were switches in a scratch build.

## The problem

Quality broke in 16 of 3,078 rounds, and the manual called that a limit. We printed both runs' clusters for each break. Most had a
plain cause: **a decision that hung on something which sampling or grouping moves,** or a later step that undid the search. We had
planned a last step that repairs the worst conductances, and did not build it: most breaks were at the *lowest* ranks, where one run
had found a tight set that the other had not.

## Causes

| Symptom | Cause | Change | Its gain |
|---|---|---|---|
| Short chains had labels in one run only | A ring's edges had to pass a threshold of weight, and sampled edges grow | A chain is known by each edge's share of its ends' money (`Paths`) | Worst rank 8.7 to under 1 on one shape |
| Pairs came out of chains in one run only | Pruning wanted half of an account's money, and a chain's end has about half. Coarse weights hid that. | It wants 35% | The mutating search: 5.0 to 2.0 |
| Merchants in five clusters, against one | The search gathered them, and smoothing scattered them | Smoothing leaves them | 2.2 to 1.0 |
| Merchants drew their customers along | Those who followed hid a merchant, which was known by money | It is known by neighbours too | ARI .91 to .98 |
| One giant where k is too small | A price left whole communities unchosen, and they joined the largest | No price; merge down to k | Grain failures 17 to 7 of 22 |
| Three small communities in one cluster | Heavy edges linked them into a "ring" | A ring's cut is small beside a cluster | ARI .71 to .91 |
| Chance sets of dozens had labels | With wide amounts each sample has its own | A charge that grows with the noise | φ .105 to .046 at its strongest, which we did not keep |
| φ 1.3 times `central`'s with 2 k rings | Only k rings were kept whole | 3 k are | 1.31 to 1.01 |
| ARI .05 below the regularized run at 40% mixing | One large payment outweighed a dozen counterparties | Evidence is damped, and its price is 6 | ARI .92 to .97 |
| A kept partition at 1.91 in the fault test | It could be 1.7 times the fresh one at a rank | 1.5, and small clusters are taken at that factor | Not replayed |
| With groups, a community swallowed a ring | The root of a sum is far below the sum of roots | `GroupVotes` | With the next row, 11.6 to 1.4 |
| With groups, mixed groups at small banks | 96 spare regions, each smaller than a group | None | Wide amounts: 8 breaks of 20 to 3 of 12 |
| With groups and chains, ARI .09 | A bank's small components counted as regions, so the rest fused | One more region for each | ARI .96 |
| With groups and wide amounts, φ 1.5 times | Single moves cannot undo groups where a few edges decide | More accounts stay alone | φ .067 to .045, and over half stay alone |

Banks that see too little of sparse communities still make random groups (ARI .1), and cannot tell: any thin graph has good cuts. The
hub can tell in the worst cases, and refuses the round. Of the graphs that we tried, it would refuse six, and miss one at 2.3 times.

A chain between two clusters is now cut in its middle. Keeping it whole, as dc584d3 did, leaves 92% of the planted grain on the test's
graph, by arithmetic, and 95% is promised. Smoothing now waits for ties only on a border that has many: on a mixed graph of 500,000
accounts, 15 of its 17 steps had gained nothing.

## What we broke on the way

- `Paths` took stretches of long chains for rings, and 7 of 40 rounds on `chains` broke. Two sweeps of about 1,000 rounds had missed it.
- Knowing processors by neighbours alone made one of a busy account in a pair, whose partner then left: 35 breaks in 380.
- **Ten communities of 20,000 at 40% mixing fell to ARI .54.** The search now merged the junk of a failed vote into five clusters that
  were not weak, so no sketch ran. Only the outside checker saw it, since our sweeps have no graph that large. Spare labels now count as
  doubt beside heavily mixed clusters, and 12 of 12 rounds have 1.00. A mixed graph with k too high pays for a needless sketch.

## Tried, and not kept

| Variant | Result |
|---|---|
| Evidence damped 32 times, as votes are | ARI .963 for .958, but φ .075 for .050 on wide amounts, and a break |
| A price that follows the clusters' conductance | ARI .85 for .95 with log amounts of deviation 3 |
| A sketch whenever a draft is unclear, or eigenvectors as a second start of each recut | No change in ARI |
| The floor under a ring's worth applied to the price of a label too | email-eu-core's grain fell to .88 |
| Last night's partition within 1.3 | Geography was renumbered in 2 of 5 nights, against 1 at 1.5 and 1.7 |
| Loose rings pay the charge for chance too | 3 breaks for 4 in 84, and short chains lost labels |
| Chains count as no part of the whole that a giant nears | 2 breaks for 6 in 36 on mixed towns with chains, but a lone community was split, with 3 breaks in 16 |
| No worth for tight sets; no charge on junk and no test of welcome; no parting of chains from regions | Each broke a rank or a test, so those rules stay |

**The rules grew.** We removed the search for a price and the limit of three labels for pieces, and added ten rules. `Tuning` went from
44 numbers to 49, and seven more are local. The aim of half the rules is further off than before.

## On new seeds

| Rounds against `central` | Before: over 2 | Worst | 13b00271 | Worst | dfe42ead | Worst |
|---|--:|--:|--:|--:|--:|--:|
| 19 hard graphs of 3,000 accounts at k = 10, 16 and 30, and twelve other shapes | 2 of 1,340 | 2.3 | 0 of 1,428 | under 2 | 0 of 1,428 | under 2 |
| The hard graphs with groups of 8 | 10 of 760 | 11 | 0 of 760 | under 2 | 5 of 760 | 2.9 |
| Towns with random parameters, half with a wrong k | 4 of 978 | 19 | 6 of 888 | 195 | 1 of 894 | 4.8 |

Each column has its own seeds, and the last two differ only by the sketch's trigger. **So Quality still does not hold by design:** 12 of
6,158 rounds broke it, against 16 of 3,078. All six in the middle column are long chains beside two to five heavily mixed communities,
which fuse in one run only. On those graphs the old code broke as often, by up to 89 times. With groups, one small cluster decides the
worst rank. Three mutating searches of 315 rounds reached 2.9, 2.9 and 3.7, all with log amounts of deviation 3 and k too high. On the
worst such shape, 4 of 14 new seeds broke.

Of 200 further random shapes, 16 broke the textbook's bound, 4 the regularized run's, 7 the grain (down to 0.52), and 1 `central`'s.
Eleven of the 16 have long chains. Some of these cannot be mended without a wrong answer: with ten towns, five chains and k = 20, every
cluster of the textbook's is under .013, which only fusing the towns would match.

On real clusters the outside checker passed every line on nine hard shapes and the four public graphs, com-dblp without the independent
runs. Their grain is 0.94 (email-eu-core; at least 0.91 in 24 more rounds), 1.04 (ethereum-xblock), 1.00 (graphchallenge-50k) and, in one
process, 1.21 (com-dblp). A new ring got its own cluster on the second night in both of two runs, in which 97% and 69% kept their id.

Grids have 0.97 to 1.08 times the textbook's φ at k = 10 and 16, but 1.13 to 1.21 at k = 4, where we aimed at 1.15. The stand-in's ARI
went from .984 to .996 and its φ from .175 to .180, with every ring. We did not time these changes by themselves. An ordinary night
gains a few collectives and a sum for each account that refinement judges, and loses 32 passes over the search's tree.

## Details that the manual leaves out

- A sample can tip the method's close choices. So if [step 5](../docs/methods.md#how-multilevel-works) had cause for doubt on a graph of under 65,536 accounts, the hub makes four to eight runs, with other seeds, and with those choices tipped towards small, tight clusters, or towards money rather than counterparties.
  It takes the run that is nearest to the lowest conductances and the highest grain of them all. `central` makes one.

  If none of them finds k communities, the hub also makes the textbook and the regularized run on its sample, provided that their vectors fit in 16 MiB and the sample is sparse. That is up to about 8,700 accounts at k = 20.
  It takes one of those if that is well within every bound of the Quality promise, and none of its own is. It never takes a textbook run that fuses the communities.
- For the manual's [table of broken promises](../docs/methods.md#limits), the banks' samples at ε = 0.5 were solved as at the hub, and refined on the whole graph. Of the larger graphs, 48 have 120 to 960 communities.

## Runs that fuse faint communities

A change in the banks' samples made a test with 40% mixing at ε = 0.99 fail, with .9499 of the planted grain. It had passed by luck: of 12 rounds on that graph, 2 broke at 8e1e7e7a, and over half fused communities.

- **The choice preferred fused runs.** They have the lowest conductances, and so set the bar, and a loss of grain was weighed against an eighth. Where k are planted the promise allows a twentieth.
  Now the chosen run is held by that against rivals with more communities, unless those use over 0.8 of an allowance.
- **Often no run parted them.** Such pairs had a firmness of .31 to .37, where halving asked for .36 to .39. A sample makes them fainter, so the runs that lean to small clusters now ask for .08 less.

| The same 12 rounds | Breaks | Least share of the planted grain | Mean ARI |
|---|--:|--:|--:|
| Before | 4 | .940 | .813 |
| With the first change | 1 | .950 | .883 |
| With both | 0 | .980 | .895 |

On 200 new small hard graphs at the default ε, 197 kept their labels, and the other three gained .03 to .15 of ARI.

The known break beside a giant is not cured. It showed in none of the first 100 seeds and in 6 of the next 400, so its test now goes on for up to 400.

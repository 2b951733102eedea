# The multilevel method

The choice among aggregates that this page describes has since been replaced: see [one objective](one-objective.md).

The hub must cluster 3.3 million vertices at k = 2,000 in about two seconds, find the planted
communities and rings, and give nearly the same answer on the sparsifier as on the whole graph.

φ is mean conductance on the raw graph and ARI the adjusted Rand index. *Central* is the method on
the whole graph; *round* is sparsifier, hub and nine banks in one process. Payments graphs have
100,000 accounts and k = 100 unless stated. Other work loaded the machine, so we compare CPU seconds.
The first version was tried before the sparsifier existed, on edges sampled by degree.

## No sketch

A prototype guided size-capped label propagation by a 32-column spectral sketch, through several
levels of contraction. It reached ARI 0.73 on the stand-in at 40% mixing, and 0.12 without the
sketch. But the sketch was an estimated 70% of the traffic between workers, and early contractions removed
few edges. We did not build it. We tried first to get by on labels alone: random seeds, grown by
plurality vote, shrink the graph a hundredfold in one level. The finished method has ARI 0.91 on that
graph, so we never went back.

## What went wrong, in order

**The first version (`3e0634b`) merged on raw weights and let votes run free.** With equal amounts it
was exact. On the default graph it had ARI 0.85 to 0.90 and three or four pairs as clusters. At 40%
mixing it had 0.22 to 0.27, and with three processors one cluster took 98%. Three changes brought
those two to 0.97 and 0.86: damping, a penalty on large regions, and a second vote after merging
(*purifying*). Damping is relative to an edge's own ends and bounded at 32. The prototype's floor at
the median weight would differ between the sparsifier and the whole graph.

Each part, removed at `1deceb3` (ARI, central / round):

| | Default | 40% mixing | 1 million accounts, k = 20 |
|---|---|---|---|
| All | .993 / .985 | .959 / .928 | .994 / .986 |
| No purifying | .992 / .970 | .953 / .808 | .990 / .962 |
| No damping | .984 / .973 | .854 / .706 | .929 / .864 |
| Busy accounts vote from the start | .993 / .985 | .940 / .927 | .927 / .986 |
| Settled accounts keep voting (slower) | .993 / .985 | .959 / .930 | .994 / .986 |
| 2 k aggregates, not 3 k | .993 / .985 | .959 / .930 | .994 / .986 |

**Flooding was the failure that kept coming back.** One label takes two communities, nothing later
can part them, and the spare cluster goes to junk with a conductance near 0.6. We found it by counting,
after each step, the planted communities that no region had as its plurality. It had four causes.

1. Busy accounts hear each other first and pass one label between communities. They now stay silent
   for two sweeps.
2. A processor gives its label to everyone, and then ruins the aggregate that holds it. It is now
   silent throughout and an aggregate of its own.
3. In a dense graph, the first label to take hold outvotes the still scattered labels of other
   communities. On 20,000 accounts, central's φ ranged over .127–.207 in 24 seeds. With votes for
   a region discounted by its size over the *current* mean size, it was .127 in all 16. The same
   discount during purifying cost accuracy (leaves: .96 against .977), so it applies to growth only.
4. Merging many tiny regions at once joins strangers. On 6,000 accounts at 40% mixing, 21 of 60 runs
   lost a community. Shrinking by at most 8 between votes made that 5 (by 4: 3; more growth sweeps:
   21). We had built these cycles once (`db71747`) and removed them (`ad3407b`): they gained nothing
   on large communities at 20% mixing, and cause 3 hid their gain elsewhere. The stand-in needs one.

A wrong guess: we blamed the fourth on small aggregates with one heavy edge, since those were the junk
that showed. Discounting them changed 23 failures to 21.

**Seeds.** Starting small graphs from single vertices lost communities of 30 to 40 accounts when
sizes were very uneven (worst conductance .69 against .18). One seed for ten vertices did so less
often, and one for two not in 12 seeds. At the other end, one seed for 1,024 vertices did as well as one
for 256 on communities of 200,000 (ARI .987).

## Rings

A ring of six is too small for a seed to meet, so heavy edges are linked apart, heaviest first. Two
things went wrong on sparsifiers only. Sampling makes a few light trees look tight: the stand-in had
242 groups for 200 rings. We now require conductance + 1 / members ≤ 0.3, and find 200; but the
sampler changed between those two counts, so the rule may not deserve all the credit. And one
reweighted edge fused two rings, so two finished cycles are never joined.

## The coarse problem

**Raw or damped weights?** Damped, ethereum-xblock's worst conductance ranged over .020–.120 in three
seeds, which risks the factor of 2. Raw, it was .020–.026, but at 40% mixing a pair took a cluster
again. We use raw weights and deny small aggregates credit for what is inside them. Too much denial
hurts: dividing the volume by 1 + 40 / accounts lost real communities of 30 (φ .166 against .150).

**Chains.** Twenty chains of 1,000 accounts took all 100 clusters (φ .005, ARI .10), since those that
return to the graph survive peeling. Absorbing them before purifying left some, because the vote then
stripped the community away again (ARI .91–.98). Absorbing them after it gives .98–.99.

**Giants.** Without a cap the largest cluster held 53–65% of com-dblp and 29–31% of ethereum-xblock
(23–58% in other runs). A second solution by capped merging brings those to 19–21% and 14–20%, at φ
.075 against .071 and .006 against .005. Our first rule took it whenever its worst conductance was
under 0.3. That cliff halved a true 30% community at the hub and not in central, 3.8 times apart in
21 of 40 rounds. It is now taken only if it is about as good rank by rank, so that disagreement is
harmless, or if the giant is a majority.

## Cost

The stand-in's solve takes 20 to 23 CPU-s warm and about twice that in a fresh JVM. With one thread a
rank at `ad3407b`, adding up the slowest rank of each superstep, and leaving out the network:

| Ranks | Critical path | Sent by the busiest rank | Supersteps |
|--:|--:|--:|--:|
| 1 | 16.8 s | | |
| 4 | 5.1 s | 224 MB | 183 |
| 16 | 1.7 s | 112 MB | 208 |
| 64 | 0.9 s | 52 MB | 213 |

About 0.35 s of that is the coarse problem on rank 0. Every turn sends the whole halo's labels;
sending only changes was not tried.

## Where it ended

| Graph | Round φ | ARI | Rings | Against central |
|---|--:|--:|--:|--:|
| Stand-in | .1748 | .982 | 200 of 200 | 0.98 |
| Stand-in at 40% mixing | .3345 | .913 | 199 of 200 | not run |
| 3 million accounts, k = 16 | .1188 | .987 | 1 of 1 | not run |
| graphchallenge-50k | .1766 | 1.000 | | 1.00 |
| com-dblp, 8 seeds | .073–.082 | | | 0.95–1.07 |
| ethereum-xblock, 8 seeds | .005–.007 | | | 0.88–1.26 |

On 20 hard graphs with a seed that we had not tuned on, the round's φ was at most 1.01 times
central's, and no rank was over 1.01 times. At 20,000 accounts, wide amounts reached 1.12 and
many rings 1.23 in three seeds.

Two misses remained: the factor of 2 with k far above the number of crisp communities, and the
textbook's median. [Spare labels](spare-labels.md) takes up both, and replaces the design in the next
section. [The solver's cost](solver-cost.md) continues the section above.

## Spare clusters

With nine crisp communities of 10,000 accounts in all and k = 40, the worst rank was up to 3.3 times
central's, at nearly equal means. Central kept the communities whole and spent the spare labels on
scraps; the hub halved communities. The sum of conductances hardly tells the two apart, and on `leaves`
the hub's was the lower, so we did not try swaps on that sum. `Reunion` swaps on a score that prefers one
crisp cluster to two middling ones: it joins two clusters and gives the freed label to one aggregate.

| Score of a cluster | Rounds over 2, of 16 (`leaves`, `density-1`) | Worst rank |
|---|--:|--:|
| No swaps | 12 | 3.26 |
| −log(φ + .01) | 1 | 2.21 |
| 1 / √(φ + .01), chosen | 0 | 1.88 |
| 1 / (φ + .01) | 1 | 3.00 |

**That alone made another graph worse.** On `equal-amounts` the worst rank went from 1.2 to 5.7.
Central's aggregates include single accounts, so it filled 30 labels for nothing and kept every
community. The hub's hold up to about 100 accounts, and it had to break up two communities. So an
aggregate now needs a share of the mean cluster's accounts to take a label. In 42 rounds on six graphs,
shares of .04, .08, .14 and .22 broke the promise 3, 0, 2 and 3 times. We took .08; the optimum is
narrow and partly luck.

On seeds that we had not tuned on, with in-process rounds at ε = 0.5:

| Check | Before | After |
|---|--:|--:|
| 20 hard graphs × 6 seeds, 10,000 accounts, k = 40: rounds over 2 | 22 | 2 |
| The worst rank among them | 3.07 | 2.99 |
| 3 graphs × 2 seeds, 100,000 accounts, k = 250: worst rank | 1.57 | 1.54 |
| 20 graphs × 3 seeds, 10,000 accounts, the planted k: ARI and rings | | the same in all 60 |
| Largest cluster of ethereum-xblock (4 seeds) and com-dblp (3) | 19–20% | the same |

At the planted k the swaps are almost never kept, since they must improve some rank 1.4 times. On the
stand-in, central finds none in its one pass over 5,880 aggregates and 3.8 million entries. That took
23 ms warm and 61 ms cold on one thread, and the pass is now parallel.

**It is not a full fix.** Both remaining breaks are on `density-4`. There central's own k-means, we
think, already hands labels to tiny aggregates, which the least share does not undo. Giving the hub
equally small aggregates might close the gap, at the price of clusters of one account. We did not try it.

# Spare labels, fused communities and the textbook

The choice among aggregates that this page describes has since been replaced: see [one objective](one-objective.md).

φ is mean conductance on the raw graph, ARI the adjusted Rand index, and *worst rank* the factor that
the Quality promise holds to 2. To try ideas quickly we saved real merged sparsifiers, solved those,
and refined on the whole graph in place of the banks. *Rounds* are whole in-process rounds. The
variants that lost were switches in a scratch build, and are not committed.

## The cause was wider than we had said

We knew of 2 breaks in 120 rounds with 10,000 accounts, ten planted clusters and k = 40. Adding
`density-16` and a second solver seed gave 12 in 140, up to 4.5 times. The sorted conductances step
from 0.07 to over 0.5 after the last whole community, so breaking two more communities than the other
run is a breach. The hub's aggregates held about 100 accounts and the centralized run's as few as
one, so the hub's 30 spare clusters ate two or three communities and the other's none. Swapping
aggregates could not mend that. The old swaps also did harm at the planted k: they broke the promise
on 4 of 42 graphs with heavy mixing or families.

So we stopped steering two different answers towards each other, and made the answer unique: find the
communities, and give every other label to the pairs of lowest conductance. Their edges are heavy for
both ends, so the sparsifier has them, and both runs pick nearly the same pairs.

| Step | Over 2 | Of | Worst rank |
|---|--:|--:|--:|
| Before | 12 | 140 | 4.5 |
| Join pieces by cohesion on true weights; pairs | 27 | 198 | 6.5 |
| … on damped weights, without trees | 22 | 138 | 7.7 |
| … on their square roots | 15 | 138 | 7.7 |
| … and dissolve clusters that keep under 40% of their votes | 0 | 198 | 1.3 |

The middle rows are worse than the first because pairs are *good*: with the centralized run's worst
cluster at 0.25, one leftover at the hub is a breach. φ fell from 0.45 to 0.26 and ARI rose from 0.79
to 0.94, geography's zero included. Scraps with a conductance near 1 would have been easier to keep
within the factor. We did not build them: that is passing by making the reference bad.

**The thresholds have little room.** Pieces have a cohesion of 0.45 and up, and true communities at
40% mixing up to 0.37, or more while their labels are impure. Asking for 0.56 broke 8 of 124, and 0.62
half. We ask for 0.5, and for 0.42 of scraps, which are chosen from more sets.

| What then went wrong | Rule |
|---|---|
| email-eu-core became two halves and 35 pairs | A large set must cut less to be crisp, and nothing is joined unless 60% of the accounts are in crisp communities. At 50% it still happened about once in 60. |
| Tight clusters of ethereum-xblock were joined, and on `wide-amounts` pairs with no cut at all came into one run only | A cluster under 0.2 on true weights is no piece. With 0.15, 7 of 93 small rounds broke; with 0.2 or 0.25, 2, as before this work. |
| Leftovers that keep just over 40% of their votes: 7 of 222 rounds on the hardest shapes | Once many labels are spare, a small cluster must keep 80% of the usual share: 0 of 210. |
| The hub's graph of `processors` is so sparse that a piece fell just under 0.5: 3 of 62 small rounds | Once a quarter of the clusters are pieces, 0.45 is enough: 1 of 62. It also joins more families: ARI 0.83 for 0.87 with twice the planted k. |
| Rings took exactly half of 10 labels, and only one run kept a giant: 2 of 60 rounds | Half is enough to prefer the capped solution: 0 of 120. |

Whole rounds on fresh seeds, with 21 hard graphs and one to three hub workers:

| Accounts | k | Rounds | Over 2 | Worst rank |
|--:|---|--:|--:|--:|
| 10,000 | 10, 14, 25, 40 | 840 | 0 | 1.72 |
| 40,000 | 40, 60, 150 | 63 | 0 | 1.36 |
| 3,000 | 10, 30 | 168 | 1 | 153 |

Three earlier sweeps of 672 to 840 had one break each, at 2.1 to 2.6. So expect
about one in a thousand, not none. The break at 3,000 is `chains`, where two fifths of the accounts are
in chains; on that graph 3 of 82 rounds break, and 38 did before. With groups of 8 on 4,000 accounts, 7
of 168 break, and 9 did before. [Small graphs](small-graphs.md) takes up these breaks.

## Fused communities

On 12 communities of 500 at 40% mixing, 14 of 120 seeds recovered under 95%. Sometimes one region had
flooded two communities. More often voting had stopped at a purity near 0.87, and k-means preferred a
scrap to parting two of them.

| Change | Seeds under 95% |
|---|--:|
| Keep regions in step while purifying | 6 of 120, but communities of 50,000 fell to ARI 0.88 |
| The same, more strictly | 42 of 120 |
| More sweeps of growth | 10 of 120 |
| A second draft when a label is spare, with the edges between communities muted | 11 of 240 |
| … and merge on votes, not on damped weights (kept) | 0 of 600 |

At 45% mixing with six communities, 50 of 60 seeds failed before and 15 do now. A million accounts in
20 clusters at 40% mixing went from ARI 0.73 to 0.95. Merging on votes costs geography 1% in φ.
With k far above the communities the second draft made pieces harder to recognize, so it runs only
if at most a quarter of the labels are spare.

We also found that moving whole aggregates to lower the sum of conductances can sacrifice one
community as a dump: 18,612 accounts, on 1.7 million. A move that worsens a cluster now needs a real
link to it. Asking that of every move left ethereum-xblock with its giant.

## ethereum-xblock's mean conductance

The aim is at most 1.10 times the centralized run's. The ratio averages under 1; the trouble is that
each run varies by about a tenth with its seed, at a φ of 0.006.

| | Runs over 1.10 | Highest | The hub's φ |
|---|--:|--:|--:|
| Before | 5 of 96 | 1.25 | .0059 |
| Merging on votes | 7 of 32 | 1.25 | .0072 |
| … and the cap splits only the oversized clusters | 29 of 96 | 1.51 | .0061 |
| … with no charge on small clusters | 7 of 32 | 1.21 | .0033 |
| … best of 8 drafts, each muted by the best so far | 7 of 32 | 1.40 | .0053 |
| … best of 8 independent drafts (kept) | 5 of 96 | 1.24 | .0051 |

So φ is 14% lower, and **the aim is still missed on one seed in twenty**. Dropping the charge halves φ
by spending labels on fringes of 30 accounts that cut nothing, which is of less use and brings ranks
close to a division by zero. At least 400 aggregates met the aim in 32 of 32 runs, but largely by making
the centralized run worse, and it ruined small graphs with heavy mixing.

## The textbook's median

Where the textbook has clusters of under five accounts, our median must be at most twice the median
of its others, plus 0.01. So half of our k clusters must be under that bound. We ran the independent
checker's textbook, and then searched with the truth in hand: join the smallest planted communities,
which costs ARI least, and give each freed label to the tightest pair, until the rule holds.

| k = 100 | `mixing-40` | `nested` | Ordinary, 166,667 accounts |
|---|--:|--:|--:|
| The textbook's clusters of under five accounts | 78 | 69 | 77 |
| Its ARI | 0.20 | 0.37 | 0.21 |
| The bound on our median | .280 | .142 | .144 |
| The best planted community | .327 | .193 | .163 |
| Planted clusters under the bound: the rings | 10 | 10 | 10 |
| Pairs needed to pass | 40 | 41 | 40 |
| ARI of that partition | 0.80 | 0.79 | 0.80 |
| Ours | 0.94 | 0.96 | 0.99 |

No planted community is under the bound, so any result that passes gives up 40 of its 90 labels for
communities. The last column is the ordinary graph with the stand-in's accounts a cluster; the
textbook cannot be run on the stand-in itself. The same rule fails there, on the kind of graph for
which we need an ARI of 0.95. A solver that compared candidates by median conductance would take the
pairs on all three. **The promise stays broken on these graphs**; `--method textbook` is there for
those who want that median.

We later tried the two other ways to pass, again with the truth in hand and on a new seed. The rule needs at least 50 clusters under the
bound. *Tuned* moves single accounts into and out of the 41 smallest communities for as long as that brings each nearer
the bound, whatever it costs the others. *Padded* then adds pairs that are under the bound to them, related or not.

| k = 100 | Ordinary, 166,667 accounts | 40% mixing, 100,000 |
|---|--:|--:|
| The bound on our median | .147 | .255 |
| Planted: median, and clusters under the bound | .188, 10 | .374, 10 |
| Tuned: the same, and ARI | .177, 10, 0.97 | .342, 10, 0.90 |
| Padded | .177, 11, 0.97 | .342, 13, 0.90 |

The ten are the rings. The searches are greedy, so this is evidence and no proof.

With 10,000 accounts and too high a k, the rule also fails: 2.4 times on `density-1` and 8.7 on
`density-16` at k = 40, and 4.0 on `equal-amounts` at k = 12, where the textbook splits the ring. The
earlier solver's conductances at those ranks were about as high or higher.

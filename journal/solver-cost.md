# What the solver costs

The stand-in's merged sparsifier has 3.3 million vertices and 36 million entries. We solved a saved
copy, on 32 threads and on 32 ranks of one thread. Other work loaded the machine, so wall times are
good to about a fifth. Variants that lost were switches in a scratch build. The figures after include
changes to components, collectives and refinement that were made at the same time.

| | Before | After |
|---|--:|--:|
| Warm, 32 threads | 1.2 s | 0.72 s |
| CPU seconds | 17.5 | 11 |
| Allocated | 2.5 GB | 1.1 GB |
| 32 ranks: sent in all | 1,380 MB | 250 MB |
| … through the busiest rank | 130 MB | 38 MB |
| … all-to-all steps | 230 | 96 |
| … rank 0 alone | 0.95 s | 0.46 s |

[Tiles](tiles.md) continues this page.

## Most of a coarse graph is noise

Stray payments link each aggregate to nearly every other. The graph of 5,900 aggregates had 3.8
million entries, and would approach 35 million with more accounts, all on rank 0. Summing it, twice,
was two thirds of the allocation.

Each node now keeps its 24 heaviest links, or more while the nodes are few, and the weight of the
rest, which counts as cut. That graph follows the nodes, so rank 0 can hold every level, and merging
needs no collective. ARI and conductance on the stand-in were the same to four digits. With 12 links,
communities of 50,000 at 40% mixing fell from ARI 0.95 to 0.935.

The price is that rank 0 merges alone, for 0.2 s. That grows with the seeds, which are 24 k or one
for 1,024 accounts.

## Voting waits for memory

Voting is 38 million votes and half of the CPU. We first blamed branches, and a tally without any
gained little. A profile showed a third of the time in reading neighbours' labels: a fifth of the
edges go far, and a loop over one short row cannot overlap its misses. Copying 64 vertices' rows and
reading their labels in one flat loop took voting from 10 to 6 CPU seconds, together with sets of
voters as bits and no lists of moves.

| Also tried | Gain | Why not |
|---|---|---|
| End growth when a sweep moves 30%, not 10% | 1.3 CPU-s | Large communities at 40% mixing: ARI 0.946 to 0.924 |
| A vertex settles at 45% of its votes, not 60% | 0.8 CPU-s | The same graph: 0.88 |
| End purifying at 2.5%, not 1% | 0.6 CPU-s | Slightly worse on every graph with heavy mixing |
| Send halos once a sweep, not once a turn | None | Stale labels need more turns: 95 steps against 96 |

## Lone heavy edges

Most of the heaviest edges are the only heavy one at both ends, and cannot be in a ring. Leaving
them out took rank 0's linking from 140 to 20 ms. Our first version did so for every caller, and
rounds with groups lost their cycles: a bank sees just one edge of a ring.

## Scaling

With one thread a rank, adding up the slowest rank of each step and rank 0's own work, 11 ranks take
1.8 s and 44 take 1.15 s. The stand-in is too small for more, since rank 0's half second does not
shrink. It does not grow with ten times the accounts either, apart from the heavy edges.

## Fewer votes

A profile by parallel loop showed that the solve was not serial: the calling thread worked alone for 0.09 s. Voting took 6 of
its 11 CPU seconds, three contractions 2, and refinement 1.8.

| Stand-in, 32 cores, three alternated runs | 4c48281 | 285428f |
|---|--:|--:|
| Solve in a first round | 0.99 to 1.13 s | 0.76 to 0.81 s |
| Solve in a second | 1.02 to 1.05 s | 0.72 to 0.81 s |
| The whole second round | 4.67 to 4.98 s | 4.39 to 4.61 s |
| φ and ARI of one round in a single process | .1750, .9840 | .1750, .9839 |

**Growth can end early in small communities.** No vertex settles during growth, so each turn costs the same. Ending it when a
sweep moves half the vertices, and not a tenth, saves eight turns:

| ARI of a round | To a tenth | To a half |
|---|--:|--:|
| 500,000 accounts, k = 300 | .9844 | .9844 |
| … at 40% mixing | .9314 | .9317 |
| `nested`, 300,000 accounts, k = 300 | .9601 | .9602 |
| A million accounts, k = 60 | .9837 | .9813 |
| … at 40% mixing | .930 | .829 |

So it applies only under 4,000 accounts a cluster. That limit is a guess between the 1,700 and 17,000 measured, and graphs of 10 million
accounts and more at k = 2,000 gain nothing from it. A million accounts at k = 20 and 40% mixing had ARI 0.84 on the one seed
tried, with the long growth; an earlier seed had 0.95.

**The third contraction** sums votes between clusters, to find pieces. If every conductance is under 0.3 there are none, and it is
skipped with its gather. **Refinement** finds the firm vertices in the pass that measures the totals, and loads the other rows in batches:
1.8 to 1.3 CPU seconds.

| Also tried | Result |
|---|---|
| Votes counted in vector lanes, 16 vertices of one degree at a time (350fb56) | The same CPU time, and up to twice as much before it was compiled. We had blamed the tally; most of the time goes in reading labels and rows. |
| In purifying, settle a vertex that stayed twice | Half the votes, but ARI .83 for .93 at 40% mixing. After three times, .91. |
| In purifying, settle at half the votes | A fifth to a third fewer votes, ARI .929 for .932 |
| End purifying at 5% | ARI .928 for .932 at 40% mixing, .957 for .960 on `nested` |

None of this changes how the solve divides among workers. Each turn still takes one exchange of labels and one sum of sizes.

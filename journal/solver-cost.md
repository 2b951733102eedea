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

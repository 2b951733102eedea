# A cheaper sparsifier

**Problem.** The [first design](sparsifier.md) was half of a round's CPU time, and most of a bank's bytes between
ranks. The aim was 15 CPU-seconds for the stand-in's nine banks, a third of the bytes and half of the supersteps, with
the same guarantees.

[Strips](strips.md), [small communities](small-communities.md) and [ripples](ripples.md) continue this page.

Figures are from a harness that holds the shares in one process. A stand-in share has 894,000 vertices, of which
400,000 are leaves, and 11 million entries. The machine was heavily shared, so the two designs always ran side by side.
"True" errors are from 100 to 200 steps of LOBPCG on the whole share, and so are lower bounds too.

| | 68dc676 | Now |
|---|--:|--:|
| Nine banks on one thread, warm, CPU-seconds | 33.0 | 14.3 to 14.9 |
| The same, with the machine three times overloaded | 39.9 | 15.3 to 16.4 |
| Allocated by them | 8.8 GB | 4.8 GB |
| One bank on 16 ranks: bytes between them | 992 MB | 110 MB |
| Exchanges among all ranks | 247 | 74, and 38 sums over a tree |
| Kept edges | 17.98 M | 17.96 M |

The aim for CPU time was set when the first design took 44, and so asked for 0.34 of its time. We reached about 0.42. Numbering ghosts beside their payers cut the halos by a third, and is part
of the fall in bytes. The 247 exchanges include the sums, which then also went among all ranks.

| One bank, ms | Before | After | What changed |
|---|--:|--:|---|
| Measurement | 1,460 | 355 | Starts at the suspects, and ends on a small region |
| Filter, and variances across edges | 970 | 355 | Runs on a skeleton, in 9 steps |
| Hierarchy | 900 | 190 | Reads a row about once, and sums all cuts in one pass |
| Prices, draw and fit | 1,300 | 825 | Both ends keep a heavy edge unasked; no graph is built |

## Measuring

Twenty steps from noise mostly served to find *where* the worst vector was. We expected it to sit on one vertex. It has
about 1,000 vertices for 85% of its energy, but it does have a bad star at its centre: in six of six cases one of the
worst 600 of 894,000. The larger the fault, the more it stands out.

Three seeds of one stand-in bank, the low side and then the high, with four steps on the whole share:

| Suspects a side | Low | High |
|---|---|---|
| 256 | 0.343, 0.359, 0.363 | 0.374, 0.351, 0.379 |
| 16 | 0.371, 0.388, 0.377 | 0.395, 0.363, 0.394 |
| 64, in three times the region | 0.373, 0.389, 0.378 | 0.395, 0.387, 0.394 |
| The old 20 steps | 0.375, 0.375, 0.376 | 0.378, 0.379, 0.386 |
| True | 0.389, 0.405, 0.393 | 0.403, 0.403, 0.416 |

The region is the limit: more suspects each get too little of it. We took 24. Peaks graded by their stars' errors did
no better, and a fourth step added 0.002 once the last residual was used as a free hop.

With faults provoked, at the final settings but for the walk and the skeleton's size:

| Provocation | New | Old | True |
|---|---|---|---|
| No top-up, low side | 0.434, 0.432, 0.431 | 0.438, 0.410, 0.395 | 0.442, 0.442, 0.440 |
| A twentieth of the factor for weak cuts, low side | 0.412, 0.430, 0.403 | 0.386, 0.390, 0.391 | 0.420, 0.439, 0.423 |
| None, low side | 0.363, 0.372, 0.353 | 0.371, 0.375, 0.374 | 0.399, 0.402, 0.394 |
| A heavy pair that lost half of its cut (`MeasurementTest`) | 0.50 | 0.30 after 150 steps | 0.50 |

So it is sharper where there is a fault, and up to 0.03 blunter where there is none.

**Two kinds of fault have no bad star**, and c31a643 went out knowing of only the first.

1. With equal amounts and too few edges, the error is the edge of the whole spectrum: 0.42 measured, 0.46 by the old
   steps, 0.47 true. The mean star over a run of rows shows it (0.155, against the stand-in's 0.09).
2. Small communities, below. The part of the rows that are slow shows those (60%, against 5%).

Either sign brings back a search of 24 steps, so such graphs gain little in measuring.

## Small communities

We built graphs of 380,000 accounts in communities of 6 to 60, to try the new measurement. They showed a fault of the
*first* design's sampling too: true errors of 0.5 to 0.73 before repair, of which the old steps often saw only 0.45. A set of
conductance 0.1 to 0.25 was too fast for the filter and too leaky for the hierarchy, and its cut had some twenty edges.

| Cutoff, steps, least slowness | Stand-in's edges | Worst true error on four such graphs, before repair |
|---|--:|--:|
| 0.1, 12, 300 | 17.77 M | 0.68 |
| 0.2, 9, 150 | 17.92 M | 0.52 |
| 0.2, 9, 300 | 18.03 M | 0.51 |
| 0.3, 8, 100 | 18.09 M | 0.51 |
| 0.3, 8, 100, with full noise on heavy pairs | 18.29 M | 0.53 |
| 0.4, 7, 60 | 18.41 M | 0.51 |

We chose 0.2, 9 and 180. What is left is found and repaired. Geography pays for it: 3% more edges at ε = 0.5, and 7% at 0.25.

## The skeleton

| Choice | Result |
|---|---|
| 6 quanta a vertex, not 8 | 0.2% more edges; taken |
| 8 steps, not 9 | 0.35% more edges; not taken |
| The halo in 7, 4 or 3 bits a number | 0, 0.05% and 0.3% more edges on the stand-in, and 0, 1.2% and 3.4% on geography; we took 4 |
| A coin from the plain product of the ends' marks | Its top bits had a pattern, and two cliques kept up to 4,200 edges for 1,500 |

We did not run the hierarchy on the skeleton. A raised edge across a weak cut would hide it, and true weights would
make every set of a dense graph look weak.

## The walk

A changed repair rule failed a test on two cliques, and we landed it by mistake (bbd253a). The cause was older. With one
offset for a row, rows of equal weights pick the same columns in step, and a clique erred by 0.6. The first design spent
four repairs on that, and the new rule eleven. Chromy's sampling draws a new place in each unit. It costs about 40 ms a
bank. The cliques need no repair, and with the skeleton's fairer coin keep 1,500 edges for 3,700.

## What did not help

| Idea | Result |
|---|---|
| Rates in logarithms, with no root or division | We expected half the time, and got 10%. These loops are bound by their count of instructions. It stays for the smaller table. |
| Touching rows ahead | No gain once ghosts stood beside their payers, and 234 → 314 ms in the filter. Only the search for an edge's other end keeps it. |
| A first pricing sweep that reads no neighbour (314accb) | 4% of the time, for 0.2% more edges and less margin on dense graphs |
| One pricing sweep | Equal amounts measured 0.429 for 0.404, too near the limit |
| No unrolling, or no safepoints in loops | Within the noise |

Not tried: the Vector API for rates and stars, which might save 15%, and growing the region by its residual in place of
steps on the whole share.

## The first round, and the wait for classes

After a rehearsal, a bank's first sparsifier took 7.3 CPU-seconds on 32 threads and its fourth 2.7. The rehearsal runs on one
thread, so no compare-and-swap had ever failed, and the first failure threw the compiled loop away. Loops that look again
and never test the swap gave 3.6.

Banks idled for 0.1 to 0.3 s while their classes travelled. Prices now guess a ghost's class, which costs no edges that
we could measure, so pricing and all inner edges fit into that time.

## Checks

`crosscut table` with mirrors, at 5e3a1b3 on fresh seeds, held ε on all 22 graphs: the worst error was 0.438 at 0.5 and 0.207 at 0.25.
At 0.25, density-64 keeps 34.5 edges a vertex and misses the table's 50 bytes. A merged stand-in had ratios from 0.623 to 1.390.
None of 8,000 random consortia broke ε by dense algebra, nor had 15,000 before the last changes.

# The sparsifier

The job: at ε = 0.5 keep about 5.5 edges a vertex of the stand-in's 14.3, measure the error, and do
it for nine banks in about 50 CPU-seconds. Boundary edges have [their own page](boundary-bound.md).

Unless stated, a figure is from a harness that deals a graph to nine banks in one process and then
searches the *merged* graph for its extreme ratios x'Hx / x'Gx. That search agreed with an
independent checker to within 0.01, except on chains (see below). "100k" and "500k" are payments
graphs with that many accounts and 15 transfers each; "16×" and "64×" have that many times the
transfers. Most cells are one seed. The machine was heavily shared, so times are ±30%.

This page is the first design. [The second](sparsifier-cost.md) changed the filter, the hierarchy, the walk and the measurement.

## Resistances without a solver

**Problem.** A prototype estimated resistances from 16 to 32 projections solved by conjugate
gradients, in 6 to 210 iterations. One 8-wide pass over a stand-in bank (10.6 million entries) takes
about 80 ms here, and is bound by cache misses: a 2-wide pass took 65 ms, and 19 ms once we folded
all targets into 1,024 vertices. So the budget was some 70 passes, measurement included.

We priced the solver and did not build it. It would take half of the passes, leave 35% noise on each
estimate, and still fail on cliques joined by 1e-15, which floats cannot hold.

**What we built** splits a resistance by how many vertices share it.

| Part | How | Cost a bank |
|---|---|---|
| Local | Each edge in series with the rest of its far end's degree | 1 scalar pass, no noise |
| Smooth modes | 8 random vectors under a 12-step Chebyshev filter. What survives is assumed very slow. | 0.9 s |
| Weak cuts | The cut of every tree in every round of Borůvka's algorithm, ranked by weight over filtered distance | 0.9 s |

The hierarchy only adds positive numbers, so it is indifferent to scale. Tests keep a cut of 1e-18
between cliques of weight 1e20.

Three things went wrong, and none showed in the banks' own measurement.

1. **Chains.** Nine chains with light shortcuts measured 0.10 at the banks and 1.39 by the independent
   checker. We had given every surviving mode a fixed slowness of a few hundred, but along a chain
   resistance grows with length. A chain of L hops has a cut of conductance 1/L whatever its
   thickness, so slowness now follows the narrowest cut around a vertex. Applied to the route to the
   bulk alone, that gave 1.34: the fault was mostly in *inner* shortcuts. Applied to both, 1.03.
2. **That fix made one vast payment ruinous.** It inflates the volume of every set that holds it, so
   those sets all looked like chains. Sixty payments of 1e12 took a graph from 7.3 edges a vertex to
   19.1. A set's volume is now capped by what it would be if all members were like the vertex in
   question: 7.6.
3. **The far side of a weak cut need not become a set.** Its pieces can join the bulk in the round in
   which they meet. We found this only by drawing small random consortia and checking them by dense
   algebra: 6 of 16,300 broke ε, the worst reaching 2.9. Some forty purpose-built hard graphs had all
   passed. Whatever is outside the majority set now inherits that set's cut. After this and the longer
   measurement below, none of 46,874 broke ε, and the worst used 97% of it.

A weak cut gets a much larger factor than a vertex (160 against 7.5), because nothing fits or measures
it well. That is by arithmetic: 160 expected edges put an error of 0.45 at 5.7 standard deviations. A
factor of 30 also passed our graphs with 900 to 3,000 weak groups.

### Cuts lost under amounts of many decades

Random rounds with amounts from 1e-34 to 1e29 were now and then refused, for a cluster whose cut the
sample had lost. Dense algebra and the bank's own probe are both blind below a conductance of about
1e-6, so no test had seen it. Summing the cut of every single-linkage set is exact at any scale.

The hierarchy ranked edges by weight over variance. The ends of a very light edge between two heavy
accounts hardly vary, so it outranked edges a million times heavier, and the weak set never formed.
The table counts graphs with a cut off by more than ε = 0.5. They have 2,500 accounts and log-uniform
amounts, and a third each are grids and random graphs of degree 4 and 16.

| Ranking | Graphs | 12 decades | 18 | 27 | 60 |
|---|--:|--:|--:|--:|--:|
| Release 0.1.0 | 300 | 0 | 11 | 69 | 197 |
| Weight over the skeleton's variance | 300 | 4 | 68 | 169 | 205 |
| Weight alone | 150 | 0 | 0 | 0 | 0 |
| Weight times variance at least 2⁻²⁶ | 150 | 0 | 1 | 0 | 1 |
| At least 2⁻¹⁷ over the mean row, softly (kept) | 300 | 0 | 0 | 0 | 0 |

Weight alone cannot order equal amounts, which is what the variance is for. The floor follows the mean
row because the filter's noise does: a fixed one would hide the cut between two large cliques. A cap on
the variance made no difference. On nine families of planted communities, the floor moved the edges
kept by under 0.5%.

## Sampling and fitting

Each row removes one part from the design, with no repair. These were one-line switches and
were not committed.

| Variant | 500k: edges | Merged range | Equal amounts: edges | Merged range |
|---|---|---|---|---|
| All parts | 5.18 | 0.59–1.38 | 7.62 | 0.61–1.37 |
| Independent coins, no top-up, no fit (the textbook's way) | 5.16 | 0.25–2.06 | 7.57 | 0.12–1.97 |
| Independent coins | 5.24 | 0.46–1.39 | 7.78 | 0.30–1.42 |
| No fit | 5.18 | 0.57–1.78 | 7.62 | 0.59–1.69 |
| Fit in proportion to weight, not to the quantum | 5.18 | 0.58–1.46 | 7.62 | 0.61–1.37 |
| No top-up | 5.16 | 0.56–1.38 | 7.56 | 0.60–1.40 |
| No downward lean in the fit | 5.18 | 0.61–1.39 | 7.64 | 0.62–1.39 |
| One price for all vertices | 5.41 | 0.63–1.35 | 7.70 | 0.57–1.42 |

The lean is within the noise here. It stays because on a stand-in bank it moved the two sides from
0.38 and 0.42 to 0.38 and 0.39, and the larger decides whether to repair.

**One constant for all vertices** (03f2e2b) was fine at 15 transfers an account and bad at 16×: the
first sample measured 0.56, and 77 repairs ended at 27.9 edges a vertex. An account with a few heavy
edges has little left to sample, and a dense one has everything. Each vertex now has a price that
holds its row to one variance, and 16× keeps 9.7 with no repair.

**Ideas that lost**, on 100k at an early stage, against 4.61 edges and 0.51–1.43. The first two are
switches in 03f2e2b.

| Idea | Edges | Merged range | Why it went |
|---|---|---|---|
| Raise a sampled edge only halfway to its quantum, and let the fit spread the rest | 4.61 | 0.50–1.38 | We expected a large gain from the lower variance. The low side, which was the limit, did not move, and it biases any cut made of light edges. |
| The textbook's sum of the two resistances, not their geometric mean | 4.50 | 0.52–1.45 | It did not lose: it is a tie. The mean stays only because the prices are derived from it. |
| 8 fitting sweeps, not 3 | 4.61 | 0.49–1.44 | One sweep gave 0.55–1.44. We use two. |
| Let the ends take turns at deciding, at a later stage | 4.91 | 0.29–1.44 | Against 0.56–1.41. Taking turns only between similar ends changed nothing. |

**Always keeping the spanning forest** (until b94d122) cost 0.6 edges a vertex at 64×, where its edges
are far lighter than a quantum. It is now used only between components that a sample has parted.

## Measuring and repairing

Lanczos on the pair of Laplacians needs a solve in each step. LOBPCG with a diagonal preconditioner
needs one pass, and both ends of the range share it. With faults of about 0.51 provoked in a stand-in
bank, it showed at least 0.46 by step 20 in each of four runs, above the limit of 0.44. So 20 is the
least, and it goes on while the trend could reach the limit.

On small graphs 20 steps could stall: one measured 0.377 where the truth was 0.495. Small shares now
get 64.

**What 20 steps miss.** The independent checker found 0.565 on a stand-in whose banks had seen nothing
below 0.607. The witness was a heavy pair that had lost too many of its light edges: a slow mode,
which the search lifts late. Measuring for three times as long would cost a round 35 CPU-seconds, so
we removed the faults instead. Over 24 seeds of one bank:

| Setting | Kept edges | Worst downward error at step 20 | At step 60 | Worst upward, at step 60 |
|---|---|---|---|---|
| As it was | 1,934,000 | 0.401 | 0.457 | 0.421 |
| A larger factor for slightly weak sets | 1,946,000 | 0.405 | 0.441 | 0.416 |
| That, and no lean | 1,950,000 | 0.381 | 0.431 | 0.433 |
| That factor, the lean, and topping up from a third of the limit, not half (chosen) | 1,965,000 | 0.382 | 0.401 | 0.412 |

Other figures on these pages date from before this change, which adds 2% to the edges.

**Local repair did not beat raising all rates**, as we had expected it to. With rates set too low on
purpose, 500k went from 4.55 edges to 4.81 in 13 repairs locally, and to 4.83 in 10 globally. A repair
costs a new sample and a new measurement either way, about 3 CPU-seconds for a stand-in bank. So we
skipped active sets and spent 0.4 edges a vertex on passing the first time, which every stand-in bank
has done since. Local repair stays for the case in which it must win: one gross fault in a large share.

Doubling the rates around a witness that is spread out is what ran away to 27.9 edges. The rule that
replaced it overshot too, until it was capped by the milder side's error.

## Speed

A stand-in bank, warm, went from about 9.5 CPU-seconds to 5 or 6, and fits in a 450 MB heap. A first
run in a fresh JVM costs 11 to 13, which is why nodes rehearse.

| Change | One pass, before → after |
|---|---|
| A flat loop that touches the next 128 rows' neighbours, in the measurement | 99 → 65 ms |
| The same in the vector kernel (b9798ee); removed | 113 → 125 ms |
| A constant width of 8 in the kernel | 113 → 80 ms |
| Rows aligned to cache lines; not adopted | 118 → 117 ms |
| The Vector API in the measurement; not adopted | 94 → 90 ms |
| Ghosts numbered by payer | 113 → 100 ms |

Our first timings said that touching ahead helped the kernel. They ran the variants in a fixed order,
and shuffling reversed the result.

With 1, 3, 12 and 100 workers, one stand-in bank kept the same 1,934,198 edges. Several workers take
about 240 supersteps, half of them in the hierarchy. We did not reduce those.

# The solver on compact rows

ARI is the adjusted Rand index of the hub's labels. Times are CPU seconds of one warm thread on saved sparsifiers, with a node's JIT options.
The machine was crowded, and one build's time varied by a third, so bytes and counts are the surer figures. Variants that lost were switches in a scratch build.

## The problem

The solver read rows as arrays, made up to three more arrays by entry, and kept about ten by slot. On four ranks at full size, the first kind is 4 GB each and the second 1 GB. A voter has 9 GB of heap.
And doubt was dear: on the stand-in a k of 2,500 took 31 s for 5.4, and 55% mixing 255 s.

## Memory

| Was | Is |
|---|---|
| Votes and couplings, as floats by entry | Packed columns with four bits of mantissa. Settling computes its couplings as it reads. |
| Labels by slot for every draft, core, tree and island | By owned vertex, as bits, or as short lists. One step at a time spreads them over the halo. |
| Degrees as doubles, and as floats by slot | Two bytes a slot. With each row's heaviest edge, they also tell which few rows can hold a ring, a path or a tight pair. |
| The sketch's rows, at 64 bytes a vertex | 8 bytes. The whitening is fitted to a sample, so a row is multiplied and rounded in one go. |
| Six ints a vertex for cutting chains | Arrays by link of a chain |

The live heap in `bench hub` on five ranks is 38 bytes a vertex, 45 in doubt and 68 in a sketch. Rounding cost nothing that we could see. [Tiles](tiles.md) guessed that two bytes would not do for pairs, but the choice among those is arbitrary anyway.

## What a solve costs

| | Before, in arrays | Packed | ARI before, now |
|---|--:|--:|--:|
| The stand-in | 5.2 to 5.4 s | 7.7 to 8.9 s | .994, .994; all 200 rings |
| … sent among five ranks | 30 MB | 16 MB | |
| … k = 2,500 | 31 s | 16 s | .994, .994 |
| … sent among five ranks | 320 MB | 64 MB | |
| … 55% mixing | 255 s | 61 s | .79, .82 |
| 180 communities of 18,000, 55% mixing | 224 s | 179 s | .78, .79 |
| 36 communities of 90,000, k = 50 | 39 s | 43 s | .993, .993 |

Part of the fall in bytes is the halo's new coding.

**The plain solve is slower, and misses its budget.** It is still about twelve passes, and now decodes each: 9.1 s packed against 6.0 for the same code in arrays, before decoding had vector instructions.
At full size, on made-up uploads and a crowded machine, its stages took 1,220 CPU seconds where 470 were planned.

**A k that is too high costs under twice a plain solve at k = 2,000, but heavy mixing seven or eight times.** Six would double a round in which the solver is a fifth. With up to about 200 communities no trial is made, and little is gained.

| Change | By itself |
|---|---|
| Halving is first tried on 100 communities, drawn by size | k = 2,500: 14.8 → 2.8 s, and 193 → 19 MB |
| The same for a recut | 4.3 → 1.9 s, and 41 → 8 MB |
| No sketch for spare labels where halving would have met many fused communities, and met none | 20 million made-up accounts at k = 2,500 had sketched, for the same labels and 1.6 GB |
| Settling's couplings grow with the logarithm of the number of labels | 55% mixing, the same four steps: ARI .77 → .85, and settling 13 → 10 s |
| Settling ends at 3% of moves, and its limit on growth follows the sizes | No loss on 712 hard graphs. With the row above, 102 → 16 s at 55% mixing; we did not part the two. |
| A small cluster calls for the sketch only under the retention that noise has at its size, which is .29 where halves have .45 | 55% mixing needs no second draft, which was over half of its time |
| Contraction reads a stripe of rows in order, and sums nodes from a copy of their borders | Where members lie scattered, about 13 → 9 s for two |
| The sketch's steps and its cells run along batches of 256 rows | 54 → 37 s, and from there 21 → 16 s |

## What failed, and wrong guesses

| Tried | Result |
|---|---|
| Settling straight from runs of rows, or from the sketch's cells | With thousands of labels it fits noise: ARI fell from .14 to .08 as it went on. Summing aggregates is what finds communities. |
| Starting the sketch from the first draft | The same ARI, and too little gain to tell from the noise |
| Halving only the draft that wins | It would save most of the 179 s above. But a draft that is behind may win once halved, and a round at ε = 0.99 fell to 0.94 of its grain. |
| No sketch whenever halving finds nothing | 3 of 10 such rounds broke the grain, for none. Halving overlooks a few couples. |
| No sketch whenever clusters are above noise | With six towns the sketch still took ARI from .29 to .92 |
| Looking for processors only among a bank's own accounts | Customers followed other banks' merchants: ARI .91 for .99 |
| The better of two searches for pieces | No count changed in 1,640 rounds |

We had taken twice the threshold for the right strength at any k. It was tuned below 100 labels.

## Spare labels go to long chains first

Each goes to the stretch of chain where it leaves the longest pieces. Breaks of Quality on small graphs with chains:

| | Without | With |
|---|--:|--:|
| 205 graphs of tuning, pieces of at least 10, 5 and 3 accounts | 29 | 27, 23, 23 |
| 476 other graphs, at least 5 | 93 | 85 |
| … against `central` | 3 | 3 |

It stays, but it is no cure. In most of the rest that we read, all spare labels were on chains already, and the textbook run wins by fusing the towns.
Our first version also did it among faint towns, where two runs differ in how many labels are spare. That took breaks against `central` from 4 to 13 in 120. It is left out there, which gives 5.

## Pieces are searched by money too

With the streamed sampler's draws, three towns of 60 at k = 5 came to 2.00 times `central`: the hub's worst piece had a conductance of 0.31, where 0.16 was to be had in its own sample.
Pieces were cut mostly by votes, which can leave one none of its town's large payments. And on a small graph the search starts from single accounts and has no randomness, which is why a second seed had changed nothing.

| On 200 or 400 seeds of those towns | Over 1.5 times `central` | Over 2 | Breaks in 1,000 small hard graphs |
|---|--:|--:|--:|
| Before | 22 of 400 | 2 | 33 |
| Money alone | 12 of 200 | 3 | |
| Retention to the power 0.75 | 18 of 200 | 4 | |
| Sizes weighted by money, and money counting 60% | 9 of 200 | 0 | 34 |
| **A second search by money alone, kept if the first's worst piece loses a quarter more** | 17 of 400 | 2 | 33 |

The second search reads no edges. It must also fill as many labels, or a graph of shops broke. That town is now at 0.96, and near misses are fewer, but **the rate of breaks has not fallen**:
a sample hides some of a small piece's cut. The five other breaks against `central` that we read differed in which rings, chains or towns got labels, and not in how a town was cut.

## Quality on other seeds

The same saved samples, refined on the whole graph in place of the banks:

| | Any break | `central` | Regularized | Textbook | Grain | ARI |
|---|--:|--:|--:|--:|--:|--:|
| 1,000 small hard graphs, before | 33 | 3 | 4 | 24 | 3 | .831 |
| Now | 32 | 3 | 6 | 25 | 3 | .831 |
| 80 large ones, before | 2 | 0 | 0 | 1 | 1 | .875 |
| Shortly before the last change | 2 | 0 | 0 | 1 | 1 | .879 |

Whole rounds, with the banks' new sampler too, broke in 34 of those small graphs for 32, and 5 against `central` for 3. Of 78 large ones, the same 2 broke.
The other 72 of the [earlier 150](one-solver.md), which held three more breaks, were not run again.

## Not done

- Passes could be fused: the tiles' last votes could excuse most accounts from the next ballot, and the contraction could tell refinement who is firm. Components decodes all rows for two edges of each.
- No doubtful path has run at full size, and rank 0's time alone was not measured there.
- Both large breaks have shops. Five graphs of 50,000 accounts from the tests' own generator kept 0.957 of the grain or more, so no test shows that break.

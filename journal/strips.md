# Strips, and rows in order of length

**Problem.** The banks' half was the largest cost of a round. A stand-in bank took 3.5 CPU-seconds of a warm round in a real
cluster, half of that in the sparsifier, and no method had more than 7%. The aim was to halve it. **That was missed**: building,
sampling and coding a share fell by a quarter, with a [stronger measurement](small-communities.md) included.

Figures are from a harness that builds, sparsifies and codes the stand-in's first bank on one thread: 917,000 vertices and 11.5 million
entries. Other work kept the machine at a load of 30 to 190, so variants always ran side by side, and a figure is the least of eight warm runs.

| ms, with a node's JVM options | Build | Resistances | Inner edges | The rest, and measuring | Pages | All |
|---|--:|--:|--:|--:|--:|--:|
| 52ae4b8, two processes | 590, 599 | 1,361, 1,339 | 963, 896 | 1,232, 1,204 | 130, 129 | 4,276, 4,166 |
| 00a555f, two processes | 561, 561 | 891, 926 | 441, 450 | 1,137, 1,134 | 136, 143 | 3,165, 3,214 |
| 52ae4b8, with the JVM's usual speculation | 512 | 1,153 | 732 | 829 | 121 | 3,348 |
| 00a555f, the same | 517 | 875 | 413 | 958 | 136 | 2,899 |

Kept edges are the same to 0.1%. A bank allocates more, 1.3 GB for 1.1. The least heap in which the harness runs rose from between 520 and
560 MB to between 570 and 600; 25 MB of that is the sample, which is now listed before it is measured.

## What bounds a loop

I expected cache misses. But a flat loop that gathers one int for each entry takes 5 ms, and the pricing loop took 52. It was bound by
its instructions, and by a mispredicted end in most rows. These ran a formula like the prices' on a quiet machine:

| One pass, ms | Vertices by badge | By degree |
|---|--:|--:|
| A scalar loop along each row | 52 | 46 |
| The Vector API along each row, masked | 16 | 14 |
| The Vector API on slices of 16 rows, in a second layout | | 10 |
| Strips: gather, spread, formula, sum by row | about 27 | about 18 |
| Only a sum along each row | 9.7 | 4.0 |
| A light formula along each row | 16 | 13 |

The strips' figures are sums of parts that were timed apart. They won although they are not the fastest. The slices need 8 bytes an entry
more. The Vector API needs a scalar twin for every formula, and allocates every vector until it is compiled. Strips are plain loops.

JDK 25 does not vectorize a loop that casts bits between ints and floats: my first strip took 35 ms for its formula alone. So loops
keep to one type, and a copy between the two costs 0.5 ms a pass. Under a node's options they must also have their [null checks lifted](ripples.md#loops-that-were-not-vectorized).

Ordering by degree had one side effect. A run of 512 rows was no longer a fair sample of a community, and the runs of busy accounts
passed for noisy, which sent every stand-in bank into the long search. Noise is now judged by a row's neighbours.

## The filter

This loop does wait for memory. One step, ms, on the loaded machine:

| | As the rows stood | Rows by length |
|---|--:|--:|
| 32-bit numbers | 22 to 26 | 21 |
| The same in one flat loop over entries | 22 | 21 |
| The same, touching ahead | 27 | 23 |
| 16-bit numbers | 21 | 12 to 19 |
| **16-bit numbers, touching ahead** | 16 to 19 | 11 to 13 |

Only all three together pay: nine steps took 166 ms for 286. Until it is compiled the new kernel has more vectors to allocate, which costs a
process that has not rehearsed about 0.4 s.

## What did not help

| Idea | Result |
|---|---|
| Eight distances that share their shuffles (2700cfb) | 48 ms for 66, but with a node's options the JIT did not inline a helper, and it allocated 700 MB. No helper takes a vector now. |
| Binary searches for twins that advance in step (2700cfb) | 113 ms for 85. Loading three places of each row first, and then searching one by one, takes 85 with a node's options, for 167. |
| Fused multiply-adds (fe3e09e) | Within the noise, and 20 times slower on a processor that shows none |
| Touching ahead in the probe, the skeleton and the hierarchy | Within the noise |
| No unrolling, or no safepoints in loops | The first undoes the strips; the second was within the noise |
| The probe in strips | Not built. It would need trials of 16 bits on one rank too, which blunts it at very heavy pairs. |

A node compiles with no speculation, which saves a first round more than it costs. Warm, it makes these loops 10 to 25% slower.

What is left is flat: the probe 10%, the filter 7%, sorting rows 6%, label propagation 5%, and forty loops of 1 to 3%.

## Serial sections

A bank had 110 ms of work outside parallel loops. Counting payees, joining ghosts to their payers, following pointers and marking the
forest, about 70 ms in all, now use several threads.

## Between ranks

The same bank, in one process. Alignment and all that follows the upload are left out.

| | 4 ranks, 52ae4b8 | Now | 16 ranks, 52ae4b8 | Now |
|---|--:|--:|--:|--:|
| MB sent by all ranks | 162 | 145 | 280 | 246 |
| MB for each rank that holds edges | 40 | 36 | 19 | 16 |
| Exchanges among all ranks | 106 | 117 | 103 | 111 |

| On 16 ranks, MB | Before | Now | What changed |
|---|--:|--:|---|
| Label propagation | 50 | 28 | Labels of 23 bits, packed; only accounts that did not vote hear of their payers |
| Edges to their rows | 51 | 46 | The payer is named only when it changes |
| Numbering | 15 | 9 | One number for each account, not two |
| Pointers | 8 | 3 | Fewer are sent to every rank, for six exchanges more |

So **a rank's bytes still fall only 2.2 times for four times the ranks**, and there are more supersteps, not fewer. A sixth of the entries join
blocks at random, so no partition shrinks the halo: on 16 ranks it is 1.6 times the vertices. Letting each rank sparsify only its own edges
would keep that sixth whole, and by arithmetic add a quarter to the upload; I did not build it. What follows the whole bank on every rank is a bit for each
vertex while a halo is numbered, and a few numbers for each block.

## Checks

`crosscut table` with mirrors, on fresh seeds, passed 18 of the hard graphs at ε = 0.5, and three at 0.25 with three nodes a site. The worst error
was 0.438, on geography, and kept edges were within 2% of the earlier table's. None of 4,000 random consortia broke ε by dense algebra.

# Ripples, and a sixth less CPU for the sparsifier

**Problem.** At [full size](full-size.md) the sparsifier took 67 s of a round's 219, and 1.7 µs a pair of a worker's CPU. The aim was to halve
its CPU, its bytes between ranks and its exchanges. **That was missed**: CPU and bytes fell by about a sixth, and the exchanges did not fall.
The work stopped there because a bank's [link](busy-link.md) had come to set the pace.

Figures are from a harness that sparsifies and codes one bank of the generated graph, with a node's JVM options. Ghosts' classes were made up from their
volumes. The machine's load was 50 to 200, so the two commits shared the same cores at the same time, and a CPU figure is the least of the warm runs.

| | cd6224b | 4a3aed2 |
|---|--:|--:|
| The stand-in's bank on one rank (6.3 million pairs): ns a pair | 548 | 468 |
| 20 million pairs on 8 ranks: ns a pair | 840 | 726 |
| Of that, `measure` | 149 | 67 |
| Bytes a pair between ranks | 26.0 | 21.2 |
| Exchanges, and sums over a tree | 83, 25 | 87, 22 |
| Live heap at the fullest exchange, bytes a pair, without names | 84 | 80 |

The medians of the warm runs fell by 20% in both. The kept pairs are the same, seed for seed.

## Ripples

The measurement took three steps of LOBPCG on the whole share, only to learn which small region to search. Each step read every entry and
refreshed the halo, and the probe held 18 numbers a vertex. But the vectors start at 48 suspects. So their values are now pushed outward for three hops, and each hop after the first passes on only
the largest. That costs about 15 ns a pair on the stand-in for 45, does not grow with the share, and saves 4.2 bytes a pair between 16 ranks.

Any vector is a witness, so the only question is whether the search finds as much. On the same samples:

| The stand-in's bank, eight seeds | Measured errors |
|---|---|
| Three steps on the whole share | 0.362 0.360 0.373 0.364 0.377 0.390 0.367 0.350 |
| **Three hops of 50,000 entries a side** | 0.362 0.361 0.373 0.364 0.385 0.393 0.370 0.353 |
| Four hops | 0.360 0.359 0.372 0.363 0.384 0.394 0.368 0.351 |
| Four hops of 8,000 | 0.355 0.356 0.369 0.357 0.380 0.393 0.364 0.346 |
| With no top-up, to provoke faults: steps | 0.407 0.426 0.426 0.417 0.416 0.438 0.430 |
| The same: hops | 0.407 0.431 0.428 0.418 0.416 0.439 0.430 |

With no top-up, both repaired the same two samples. On `lopsided`, `chains`, `processors`, `many-rings` and `mixing-40`, four seeds each, the two were within 0.006.
The other seven hard graphs that I tried take the long search, which is unchanged.

Equal weights give whole hops the same value, and a threshold would then pass all or none. So masses are dithered by up to a quarter. I first missed that the same holds for
the suspects: over 24 stars with one error would fill the histogram's top bin, and none be picked. With no steps from noise, that could hide a fault. Each rank now offers its own worst 24.

## Loops that were not vectorized

[Strips](strips.md) rest on the JIT's vector instructions. A profile showed a loop of four operations at 2 ns an entry, so I timed such loops alone:

| ns an element | Usual JVM | A node's options | A node's, null checks lifted |
|---|--:|--:|--:|
| Multiply and `min` | 0.13 | 0.71 | 0.11 |
| Flag the whole edges | 0.24 | 1.09 to 1.46 | 0.14 to 0.27 |

A node [does not speculate](compiler.md), so an array's null check stays in the loop. A long loop is peeled and loses it, but a short one is unrolled first
and never does. `Hoist.arrays` before the loop mends that. `-XX:LoopUnrollLimit=30` mends short loops too, but the whole sparsifier was no faster with it. A trap limit of 1, in place of either, made it
about 12% faster, but would bring back the first round's deoptimizations.

## The smaller changes

The noise of the machine was more than any of these, so the CPU figures are single readings or shares of a profile.

| Change | Gain |
|---|---|
| The skeleton's halo is cut from the share's, by one bit a vertex | 46 → 33 ns a pair; 0.3 bytes |
| Pages keep their seats, and their early layer | 53 → 36 ns; 0.7 bytes |
| The sums of sets skip the runs that have no member on a rank | 15 → 7 ns in `measure` |
| Notes to an edge's other end are sorted by row | 6.1% → 1.8% of one rank's time; nothing on a team |
| The fit's pulls in a byte | 0.55 bytes; measured errors move by up to 0.005 |
| A ghost's class travels as a class | 0.4 bytes |

## What did not help

| Idea | Result |
|---|---|
| Reading only the kept edges' pulls, by masking the index | Slower: 1.2% → 2% of the time for that loop |
| Listing the kept edges in two flat passes | Slower, for what it allocates |
| 8 steps of the filter, or 3 bits a number, or 4 quanta a vertex | 0.7, 1.2 and 0.8 bytes a pair less between ranks, for 0.3%, 0.4% and 1.0% more upload |
| 7 steps | 7.5% more upload: the filter's noise passes the local rates |
| 4 or 8 sweeps of the fit | The typical star falls from 0.079 to 0.071, and the worst error does not |

What is left is flat. The filter is 11%, the hierarchy 14%, and twenty passes over the entries each miss the cache for 1 to 3%. Halving it needs fewer passes, not faster ones.

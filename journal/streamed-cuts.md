# Weak cuts and the measurement, streamed

**Problem.** The search for slow modes and weak cuts, and the measurement, held several numbers for each pair and up to 18 for each vertex. A full-size
bank has 44 million accounts, 58 million ghosts and 666 million pairs, and must fit a voter. Where most pairs cross banks it has 250 million ghosts. The aim was
3 GB of heap and 70 ns a pair for both stages, and a measurement at least as sharp as release 0.4's.

**The sharpness was reached, and the heap unless most pairs cross banks. The time was missed**, by three times on the stand-in and over four at full size.

The machine was shared, with loads of 10 to 200 on 32 cores, so times are good to about a fifth. Old and new ran in turn in one JVM, on the same share and sample.

| ns of CPU a pair | 0.4, a stand-in bank | Now | A synthetic full-size share, cold, on 4 threads | Its live heap |
|---|--:|--:|--:|--:|
| The search | 182 to 262 | 84 to 115 | 168 | 1.8 GB, of which 1.5 last |
| Slow rates, and reconnecting | Part of the draw | About 25 | 65 | 1.9 GB |
| The measurement | 40 to 57 | 64 to 96 | 91 | 2.3 GB |

The full-size run came before the last three changes under *Speed*. The measurement became slower than it was in the heap, because the rows of a few scattered accounts now cost a whole pass.

Two kinds of share cost far more, and neither was run at full size.

- With nine pairs in ten crossing banks, a tenth of the full size took 540 ns a pair and 450 MB. That is up to 4.5 GB at full size, since the measurement still keeps 6 bytes a ghost.
- A share that needs the long search takes 640 to 900 ns a pair to measure.

## Vector code that allocates

In 8 of 27 JVMs the filter cost 2 to 7 times as much, and allocated. I guessed that C2's limit on the depth of inlining was to blame. It is not: with a limit of zero the kernel
allocates nothing. With `-XX:-UseTypeProfile` it allocates 2,944 bytes a row, every time. So a reinterpreting cast becomes an instruction only if methods
inside the JDK have type profiles. Presumably they lack them when the compiler was busy at the wrong moment.

Loads, stores and arithmetic need no profile. The new kernel uses only those, and `VectorBoxingTest` runs all vector code with that option.

## No numbers for ghosts

| Option | Heap for 250 million ghosts, by arithmetic | |
|---|--:|---|
| Keep them as vertices | 8 GB | |
| Number only those with two payers or more | 4.5 GB | |
| Merge each into its heaviest payer | 1 GB | Not built: a national merchant would make one payer look tied to everyone |
| **Replace each by a random tree on its payers** | None | One step of approximate Gaussian elimination, right in expectation |

Under the old draw this keeps 2% fewer edges, and 10% fewer with banks assigned by hash.

A boundary pair still needs its ghost's place. That is worked out in the ghost's tile, from payers that stand in for it, and it went wrong twice.

1. **One account and its heavy ghosts can be a weak set**, which no longer exists once the ghosts are gone. The hard graphs all passed, and 6 of 1,000 random consortia broke ε. That set's resistance is now
   taken from the account's local one.
2. **Two stand-ins drawn by weight can both be the light payer.** One sample in eight of a stand-in bank with no peers' classes erred by 0.64, which was measured and repaired. The heaviest payer is now always a third.

## Sets from the skeleton

Borůvka's algorithm used to read only the rows that could still matter. From a file each round is a whole pass, and there are six to ten. [An earlier page](sparsifier-cost.md#the-skeleton) says why cuts
cannot be summed on the skeleton. But the *choices* can be made there, by true weights, and one pass over all pairs then sums every level's cuts.

The skeleton can lack a set's heaviest way out. So a set waits if its best pair is eight times lighter than one that was left out at a member. The pass that sums the cuts
also writes out the pairs between the sets that remain, and the last rounds run on those, exactly.

- At first large sets waited for heavy pairs that lay inside them, and 28% of all pairs were written out. The bound now falls as the cube root of the number of sets joined.
- An account with no pair in the skeleton joined its community only at the end, so the community was never a set. It now follows its heaviest neighbour at once.

On 2,400 graphs with amounts over 6 to 60 decades, at one bank and at four, the worst cut of a single-linkage set erred by 0.23. In 0.4 it was 0.24.
None of 15,000 fresh random consortia broke ε by dense algebra.

## The measurement

It takes six passes, which its jobs share: degrees, stars, three hops of [ripples](ripples.md), and the regions' rows. Each side has a region of its own.

| Entries in a side's region | Measured error less 0.4's, on the same samples of large shares |
|---|--:|
| 400,000, in 40 steps | −0.002 |
| The same, with hops three times as wide, or with 64 steps | −0.001 to −0.002 |
| 800,000 | +0.003 |
| **560,000 and one for 256 pairs, in 48 steps** (a stand-in bank, 18 sides) | +0.003, and never less |

LOBPCG on a whole share needs 72 bytes a vertex. Chebyshev's recurrence, shifted by the best error so far, needs 8, and 32 steps in place of 24. On twenty hard graphs
it measured 0.0002 less on average, and between 0.009 less and 0.012 more.

I planted [lost cuts](small-communities.md) of 0.47 around one small community at a time, in real samples of 200,000 accounts:

| | Found by 0.4 | Found now |
|---|--:|--:|
| The first port, of 144 | 141 | 135 |
| Lone accounts follow at once; communities get 48 steps, also after a long search. The same 144 | 141 | 140 |
| **Sets whose cuts err a little are lifted too.** 300 fresh ones | 285 | 295 |

Most misses were sets with one stranger in them, or one member short.

**A race.** The stars read a tile once more after its reader had gone back to the pool, and in one of several hundred measurements took another thread's chunk. I first suspected the JIT.
A closed tile now refuses to be read, so that such a mistake fails every time.

## The hard graphs

Release 0.4 against the whole streamed sparsifier, so the new draw and boundary bound count too. Nine banks, 100,000 accounts, ε = 0.5, two fresh seeds. True errors are of the merged
graph, by the independent checker, and are lower bounds too. `small` has only communities of 6 to 60 accounts, and its last number is the spread of the amounts.

| Graph | Edges an account, 0.4 | Now | Repairs, 0.4 | Now | Worst measured and true, 0.4 | Now |
|---|--:|--:|--:|--:|---|---|
| `chains` | 4.71 | 4.41 | 0 | 0 | 0.390, 0.362 | 0.391, 0.378 |
| `cross-block` | 5.71 | 5.43 | 0 | 0 | 0.388, 0.363 | 0.423, 0.375 |
| `cross-rings` | 5.44 | 5.08 | 0 | 0 | 0.392, 0.360 | 0.401, 0.382 |
| `dense-bank` | 5.49 | 5.12 | 0 | 0 | 0.405, 0.405 | 0.404, 0.404 |
| `density-1` | 5.45 | 5.09 | 0 | 0 | 0.392, 0.371 | 0.396, 0.390 |
| `density-4` | 7.88 | 7.03 | 0 | 0 | 0.410, 0.383 | 0.410, 0.406 |
| `equal-amounts` | 7.85 | 7.48 | 0 | 0 | 0.402, 0.374 | 0.401, 0.387 |
| `geography` | 4.46 | 4.49 | 11 | 4 | 0.437, 0.436 | 0.437, 0.436 |
| `hashed-banks` | 11.39 | 9.01 | 0 | 0 | 0.191, 0.128 | 0.193, 0.183 |
| `heavy-shapes` | 5.44 | 5.08 | 0 | 0 | 0.394, 0.363 | 0.414, 0.375 |
| `idle-bank` | 5.41 | 5.05 | 0 | 0 | 0.398, 0.368 | 0.386, 0.378 |
| `leaves` | 2.41 | 2.38 | 0 | 0 | 0.383, 0.362 | 0.386, 0.369 |
| `lopsided` | 5.34 | 5.05 | 0 | 0 | 0.388, 0.386 | 0.392, 0.384 |
| `many-rings` | 5.94 | 5.46 | 0 | 0 | 0.393, 0.356 | 0.379, 0.369 |
| `mixing-40` | 5.84 | 5.37 | 0 | 0 | 0.378, 0.348 | 0.377, 0.359 |
| `nested` | 5.27 | 5.03 | 0 | 0 | 0.397, 0.383 | 0.407, 0.382 |
| `processors` | 5.66 | 5.34 | 0 | 0 | 0.398, 0.371 | 0.409, 0.420 |
| `receive-only` | 5.11 | 4.80 | 0 | 0 | 0.398, 0.367 | 0.394, 0.389 |
| `small-0.5` | 6.38 | 6.43 | 14 | 10 | 0.439, 0.418 | 0.439, 0.425 |
| `small-1.5` | 5.08 | 5.11 | 17 | 17 | 0.440, 0.422 | 0.439, 0.419 |
| `tiny-components` | 3.49 | 3.29 | 0 | 0 | 0.405, 0.381 | 0.387, 0.374 |
| `wide-amounts` | 2.60 | 2.44 | 0 | 0 | 0.248, 0.226 | 0.199, 0.192 |

Ten graphs of 300,000 accounts at two banks have shares that are large enough to skip the long search. Their worst true error was 0.453 (0.462 in 0.4), and the most that the banks missed was 0.029 (0.033).

## Speed

Single readings, on synthetic shares with the full size's blocks unless marked. Most are shares of a profile.

| Change | ns a pair |
|---|--:|
| The filter's product in vectors, on a tile's floats (the kernel alone, for a pair of the skeleton) | 33 → 14 |
| Touching its lines first (the same) | 14 → 9 |
| The whole filter, with both | 190 → 65 |
| A pair's level from two paths, with fewer pairs written out | 39 → 16 |
| Touching the cuts' sums first | 24 → 7 |
| Rates look at the modes less often, and climb the sets only behind a cut (a stand-in's blocks) | 30 → 17 |
| A chunk's weights are made as ints, and copied as floats | 19 → 4 |
| No division for a ghost whose set cannot be weak | 16 → 8 |
| Components from a part of the sample first | 13 → 11 |

| What did not help | Result |
|---|---|
| Tiles of 14,000 or 55,000 accounts, for 221,000 | Within the noise: fewer misses, but more pairs stored twice |
| 4 quanta an account in the skeleton, for 6 | A tenth off the search, for 1.4% more edges, 11% on geography, and 192 of 200 planted faults found, for 196 |
| The long search with a vertex's values and sums in one cache line | 637 → 607, within the noise |
| AVX2 only, less inlining, or the JVM's usual speculation | Within the noise once warm. `-XX:FreqInlineSize=60` took 30% off one cold run. |

What is left is flat. A bare pass costs about 2 ns a pair, decoding is a fifth of the time, and no other loop but the filter's has more than 5%.

**Not built: a search that serves several nights.** It would spread half of these stages' time over those nights. It needs accounts' numbers that last, and 34 bytes an account on disk. Its bounds
also hold only while no weight falls, so reversals and expiry would need each night's cuts summed again.

**A team gains little here.** Every rank gets all 16 bytes an account after each of the filter's steps, 7 GB at full size, and each searches the regions itself.

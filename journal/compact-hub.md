# A hub that fits its five voters

**Problem.** At 400 million accounts the hub's own formula asked for 107 GB of heap and its halos, where five voters have 80 GiB of memory in all.
An entry took 8 bytes and its vote 4 more, a halo vertex 8 for its plan alone, and the merge held each edge several times.
The aim was to fit four voters, in 700 CPU seconds, and to end 50 s after the last upload. **It now fits, and takes 2.6 times that CPU.**

Other work overloaded the machine throughout: a trivial loop took 1 ns an element. CPU times are good to a fifth, and wall times mean little. Bytes are exact.

## Slots or global ids

With five ranks the halo is a large part of the graph, so whole arrays on every rank looked simpler. I chose by arithmetic, and built only the second.

| A rank of five, at full size | Global ids | **Slots** |
|---|--:|--:|
| Length of an array | 400M | About 220M |
| Values received in a refresh | 320M | About 140M |
| With four times the ranks | No less | A third |

The halo had stood [in the order of first use](halo-order.md), which needs a list at both ends. In global order it is a set of bits at both, three for each vertex of the graph.
Labels then arrive in runs, and only the exceptions are sent: on the stand-in, `regions` went from 7.8 MB to 2.7. The price is a miss of the cache for each far entry.

## The rows

They have since become [plain and unsorted](plain-rows.md).

| Option | Bytes an entry at full size | Verdict |
|---|--:|---|
| Two arrays | 8 | Kept for tiles and coarse graphs |
| An int and a byte | 5 | Not built. Weights have 1,016 steps, and sums of two. |
| Both in as many bits as they need | 4.5 | Not built |
| Gaps as varints | 3.9 | Not built. Each read waits for the last. |
| **A window for each 4,096 rows, and high bits for those outside** | 3.6, measured | Any row can be read alone. Votes take 0.75 more. |

The first layout had groups of 64 numbers, end to end (31ac868b). Decoding was then a third of the solve. In ns, on one thread:

| | Target | Weight | Packing both | A row, if one in three is read | A lone row |
|---|--:|--:|--:|--:|--:|
| Groups of 64 | 3.5 | 2.9 | 10.1 | 290 | 770 |
| Lanes, which the JIT vectorizes; close rows decoded together | 1.6 | 2.3 | 7.7 | 110 | 790 |
| **Weights' bits made as ints, and copied** (d2d47c4f) | 1.4 | 0.9 | 4.3 | 90 | 900 |
| Arrays, copied | 0.25 | 0.25 | | 75 | 210 |

A loop that computed a weight's bits and converted them got no vector instructions. And under the engine's options, `MemorySegment.copy` asks for an array's length by a native call, which was 2% of a round.

A rank's rows begin at offsets modulo 2³², which are only ever subtracted. So an int for each vertex serves any number of entries.

## The merge

A page is decoded on arrival and packed. After the last, each edge goes reversed to its other end's rank, and stays packed there. Then each 65,536 rows are sorted and written.

| Change | What it gained by itself |
|---|---|
| Packed pages, reversed edges and rows | The stand-in's live heap: 184 → 85 MB after the uploads, and 404 → 18 MB after the merge |
| Rosters stay where they were read, and only ghosts with a kept edge are asked for; the halo is told by bits | The merge on five ranks sent 59 → 28 MB. I did not part the two. Of the ghosts, 71% have a kept edge. |
| Ranks own whole pages | No page is read twice, and no label crosses ranks to be coded |
| Holds and totals in one pass; the final cuts from the moved rows alone | Two passes fewer: 17.8 → 14.6 CPU seconds after the solve, at 33 million accounts |
| A halo slot's word is fetched in a loop of its own | 18 → 7 ns a look-up, in isolation |

The uploads and the reversed edges stay in the heap, which the solver does not need yet, since a voter's disk is scarcer.
They make the peak. Reversing edges while uploads still travel would hide a few seconds, but in a large team only a few ranks would have work in each exchange. I did not build it.

The stand-in's real uploads, replayed into a warm hub beside 67767f74. This includes the solver's own changes up to 28009fef.

| | Before | After |
|---|--:|--:|
| Most live heap at a stage's end, one rank; five, MB | 708; 930 | 87; 130 |
| Sent between five ranks, MB | 94 | 45 |
| CPU seconds, one rank | 11.4 to 12.7 | 12.3 to 13.5 |
| … five ranks, without the network | 12.6 to 14.9 | 14.9 to 17.3 |

**So packing gains no CPU, and costs up to a fifth.** I had expected fewer bytes to be faster. With the compiler at full priority, five ranks took 12.4 s, and twenty took 14.6 s and sent 83 MB.
At 20 ms a megabyte, a rank's work so falls 3.1 times. That is work in one process, and not a time on separate machines.

## Full size

`bench hub` makes up each page when the hub asks for it. For each vertex, the stand-in's uploads have 3.4 edges to near rows, 0.6 to others of the bank and 1.4 to ghosts, and the made-up ones have the same.
They have no processors or uneven activity, and their banks move no account. The ranks are threads, so neither the network nor the message logs cost anything.

Five ranks at 451e8a9a, with 400 million vertices, 2.13 billion edges and k = 2,000, once. The adjusted Rand index was 0.9986.

| Stage | CPU seconds | Floor | MB between ranks | Files, GB |
|---|--:|--:|--:|--:|
| Decoding, while uploads arrive | 202 | 30 | | 1.7 |
| Merge | 263 | 35 | 3,365 | 17.1 |
| Components, trees and rings | 219 | 35 | 909 | 20.3 |
| Regions, aggregates and purifying | 619 | 50 | 307 | 20.3 |
| Eigenvectors | 109 | 17 | 6 | 20.3 |
| Refinement | 275 | 35 | 15 | 17.1 |
| Lasting ids, labels and rings | 140 | 25 | 8 | 17.1 |
| **All** | **1,826** | **230** | **4,610** | |

The floor counts 17 s for each pass that a stage needs: 4 ns an entry, of which 37% lead far and cost 7.5 ns. Decoding gets 10 ns for each edge and ghost.
The network would add 92 s. On 20 such cores the hub would then end about 86 s after the last upload, and on 16 after 107. Those are projections.

I had guessed 15 ns an entry for the merge, and it took 62. No loop of it has over a sixth. In the whole round, reading packed rows is about a fifth, and votes a sixth.

## Memory

| Vertices; ranks | Estimate, GB | Live in the merge | Live in the solve and after |
|---|--:|--:|--:|
| 20M; 5 | 2.0 | 1.7 | 0.9, or 1.4 with a sketch |
| 33M; 5 | 3.2 | 2.4 | 1.5 |
| 100M; 4 | 7.4 | 6.4 | 3.4 |
| 400M; 5 | 25.3 | Fitted 32.2 | Not measured |

These are all ranks together, by forced collections every 0.3 to 2.5 s, which may miss a peak. At full size the heap grew to its limit, whether that was 30 GiB or 34.
On a voter it would then crowd out the rows' pages, so the limit should be set.

## A crash that looked like bad packing

Once warm, the solver met heavy edges whose ends were in no list, and the vectorized columns were the obvious suspect. But the search had returned exactly −1, which no
lopsided row can cause, and a stress test then failed on plain arrays, with whole edges of zeros. They came from `list.addAll(IntList.of(a, b, c))`: Temurin 25.0.3 appears to copy
from the small array wrongly once it has removed its allocation. Forbidding that removal cures it. So do three plain `add`s: the tests had crashed in three runs of four, and then in none of six.

## Not done

- **A wrong k.** With 2,500 clusters sought among 2,000, 20 million accounts took 475 CPU seconds for about 105, and sent 2.6 GB for 0.22, most of it in the sketch. At full size each voter would log 10 GB.
- The estimate guesses the number of edges from the ghosts and ε, since the headers do not give it. It was checked only at the default ε, with few pairs crossing.
- Nothing estimates the temporary disk before a round.
- An audit is still one array.
- Patches are added one by one. A vector `expand` might save a twentieth of the round.

# A clear solve in three passes

ARI is the adjusted Rand index of the hub's labels, before the banks refine them. Times are CPU seconds on a machine whose load was 40 to 140, and are good to a fifth.
Variants that lost were switches in a scratch build.

## The problem

The solver took 1,222 of the [full-size hub's](compact-hub.md#full-size) 1,826 CPU seconds, and the aim was 450. A profile of 40 million accounts gave these prices for a row of 10.6 entries:

| | ns |
|---|--:|
| Decoding it next to others | 45 |
| One loop over it, mostly for the mispredicted end | 25 |
| Its neighbours' labels, of which four lie far away and miss the cache | 60 |
| A tally by label | 75 |

A lone row costs 800 ns to decode, so a step that reads every twentieth row pays for all. A pass with labels is about 50 s at full size, and the solve made twelve. The least that we could see is
one pass each for components and degrees, for the tiles and for refinement, with three sweeps inside the tiles: about 400 ns a row, or 160 s.

## The result

| Five ranks, 400 million made-up accounts, once | Before | After |
|---|--:|--:|
| Components, trees and rings | 219 | 92 |
| Regions, aggregates and purifying | 619 | 202 |
| Eigenvectors | 109 | 7 |
| Refinement | 275 | 82 |
| **All** | **1,222** | **383** |
| Sent between ranks, GB | 1.2 | 1.0, in 104 exchanges |
| Temporary files, GB | 20.3 | 17.1 |
| ARI | .9986 | .9984 |

In a real round on five machines the same stages took about 515 s, with the network, and 39 s on the clock for 75. **That misses the aim.**
So does the stand-in: 3.6 s for 6.4 on a warm thread, where the aim was 3. In a fresh JVM it takes 9.0 for 11.5, of which the compilers have 3.8.

| Change | Without it | With it | Measured on |
|---|--:|--:|---|
| Rows that a tile has placed do not vote again, unless their 64 together have under 55% of their votes in it | 15.8 | 8.8 | Regions and purifying, 20 million |
| A tile ends where a community does. The neighbours of 64 rows show that place. | 15.0 | 8.8 | The same; no gain on the stand-in |
| Votes are worked out as rows are read, and stored only once most rows must vote | 11.6 | 8.8 | The same; no gain on the stand-in |
| Aggregates and totals are summed from a sample of each large label | 2.5 | 1.3 | Eigenvectors and refinement, stand-in |
| Refinement judges everyone in one pass, and if few would move, sweeps only those, once | 1.6 | 0.9 | Refinement, stand-in |
| The giant component is flooded in bits, and has the root 0, so nobody writes or sends it | 100 | 48 | Components, full size, separate runs |
| A tile is copied at four bytes an entry, and tallied in one flat loop with ascending stamps | 75 ns | 28 ns | A row's vote, from profiles |
| A `Sieve` settles rows by their near neighbours before any far label is read | 5.4 | 6.1 | Refinement, 20 million |

**The sieve has shown no gain.** It spares over half of the far labels, but copies the other rows and loops over them twice. It was not run apart at full size, where a miss costs most. If it gains nothing there either, it should go.

The stand-in's ARI at the hub fell from .9938 to .9927. Without the first row it is .9936, and without the fifth .9933. It keeps its 1,800 communities and the same 199 rings.

A sample has 8√size rows of a label, at least 256, and at least half a million in all. It grows where few rows lie on a border, as on a map. With the last floor lowered to 16,000, the ARI of
80 large hard graphs fell from .880 to .876, and one by .14. A link between two samples is taken from the denser one, as the larger of two estimates would be biased.

## Doubt

| | Before | After | Against a plain solve |
|---|--:|--:|--:|
| The stand-in at k = 2,500 | 16.4 | 8.3 | 2.3 times |
| 20 million made-up accounts at k = 2,500, fresh JVM | 130 | 66 | About twice |
| Half the stand-in at 55% mixing | 27 | 24 | About 13 times |

Trials had reweighted the whole graph to read a twentieth of it. They now copy only their rows, without the edges that weigh nothing, and a halving sends only the beliefs that another rank hears.
Settling has a trial too, where spare labels are the only doubt.

**Heavy mixing still more than doubles a round**, and at 40% the tiles already fail, so nothing is gained there. No loop has a tenth of that profile. Doing less costs more: with one recut or none the draft stayed faint,
the sketch ran, and the solve took 59 and 61 s for 25. A wrong k with a few hundred communities can still take 20 s for 1.2 million accounts, where a clear graph takes 2 to 4.

## What failed, and wrong guesses

| Tried | Result |
|---|---|
| Flooding from the longest row | Those live away from their community, and two ranks of five flooded one vertex. It starts breadth first from a row with many neighbours on its rank. |
| The single sweep in the refinement on raw edges too | Mean conductance rose by 0.5% on 1,000 small graphs. At the hub alone it does not. |
| The sieve as one flat loop over prefix sums | No gain beyond the noise, and light rows after heavy ones lose their digits |
| A maximum by arithmetic in the tiles' tally | The same time |

## Quality

The same saved samples under both solvers, refined on the whole graph:

| | Breaks before | Now | ARI before | Now | Mean conductance |
|---|--:|--:|--:|--:|--:|
| 1,000 small hard graphs, new seeds | 28 | 28 | .833 | .833 | +0.05% |
| 80 large ones, shortly before the last change | 2 | 2 | .880 | .880 | +0.13% |

Few of those have tiles, and none a sample. So we also ran ten graphs of a million accounts or more, with nested, close, uneven or skewed towns, shops, chains, rings, and a map.
The grain stayed within 0.04%, and ARI within .004. The map's conductance rose by 1%, and no other's by over 0.2%.

## Not done

- The halo's degrees are 0.9 of the 1.0 GB, though a clear solve reads few of them.
- The search for rings surveys the graph a second time.
- `DisjointSets`, peeling and the labels each have one thread zero an array of a few hundred MB. Fresh pages were 20 s at full size.

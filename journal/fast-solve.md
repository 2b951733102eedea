# A clear solve after the last page

**Problem.** At [full size](the-close.md#at-full-size) the solver took 32 s once the graph was merged, and its cores were idle for 45% of that. The aim is 10 s.

Figures are from the merged sample of a real round on 1.2 million accounts, in the shape of `feed --scattered`, [lifted](cheap-doubt.md#at-30-million-accounts) to 96 million. Rings and processors were not multiplied. ARI is the adjusted Rand index.
The machine was crowded, so the clock is a *model*. Five ranks each ran on one thread, and each parallel loop's tasks were dealt by their CPU time to four cores. A byte cost its sender 10 ns, and a receiver waited for its sender.
That leaves out the collector's pauses and the message logs. Times of 4.2 for the size and 1.33 for slower machines, it gave 26 s for the 32. The variants that lost were scratch builds.

## Where the time went, and goes

| Modelled ms, in single warm runs | Before | Now | Change |
|---|--:|--:|---|
| Tiles, and waiting for other ranks' | 1,380 | 0 | Searched under the upload (32d472e2) |
| New arrays, and waiting for other ranks' | 1,160 | Under 30 | One by slot, made aside, for eight by row or slot (19dffdd4) |
| The labels' second trip to the halo | 110 | 0 | The first draft keeps its halo (the same) |
| Votes of the rows that no tile has placed | 550 | 460, then 350 | Votes that need no distant degree; then no second vote for a few (the same) |
| Heavy edges and their linkage | 300 | 230 | Two bits a slot for a byte (the same) |
| Sampled sums, eigenvectors and the search | 280 | 300 | |
| The rest, a third of it sending labels | 840 | 600 | |
| **All** | **4,620** | **1,510** | |
| CPU seconds after the last page; before it | 54; 0 | 21; 25 | |

About 0.5 s of what is left does not grow with the graph, since samples and heavy edges are bounded. So **the model gives 6 to 7 s at full size.** That is a projection.

**The idle cores were waiting for memory.** I had expected rank 0's eigenvectors and search, but they take 0.1 s. One thread zeroes a new array and faults its pages in, and all ranks then wait at the next exchange.
It took half a second whenever one rank was unlucky, and no profile of Java's methods shows it.

## At full size

One round on the five real machines, at 96ec38b1, with cold engines. That is before the repair of the last tile and the shorter last sweep, below.

| Stage | Seconds | CPU s, all five |
|---|--:|--:|
| Trees and rings | 2.0 | 20 |
| Regions | 6.1 | 79 |
| Purifying, eigenvectors and refinement | 3.8 | 41 |
| **All, for 32 s and 360** | **11.8** | **139** |

A round with that repair, also cold, took 12.6 s and 135 CPU seconds, with regions unchanged. So the model was too hopeful by nearly half, and the aim is just missed. Cores were still idle for a third of that time.
**The tiles did not hide.** They were 44% of one rank's samples while it wrote rows, and the merge ended 35 s after the last byte. So about 12 s of them still follow the last page, under another name.

## Tiles before the graph is whole

A tile needed the trees, the rings, and a gauge of all ranks' blocks. Now it leaves out leaves and very long rows by their length alone, and gauges the blocks in its own first rows. Rings and trees are masked afterwards.
Tiles are cut one after the other, so a cut never waits for a later row, and the labels do not depend on when a tile was searched.

The tests of a tile are unchanged. Whether most tiles passed is still asked of all ranks, and sums, eigenvectors, k-means, the search and its verdict all see the patched graph.

**A bank's last tile could lose all its communities.** A tile was dropped if under 60% of its rows were at home, and a bank's rows that live away stand at its end. In `bench hub` with communities of 200,000,
three such tiles of 57 left over 1% of the graph to grow from seeds, in fourteen more turns. Small communities had hidden that. Now each 64 rows of which under a quarter are at home count neither way (63e96ee2).
With `--accounts 120000000 --k 600 --nodes 2`, where every bank lost its last tile, regions and purifying fell from 75 CPU seconds to 15, and the whole solve after the last page took 29.

Since tiles now compete with the rows for the hub's cores, their CPU still counts. With communities of 220,000, as at full size:

| Change | ns a row |
|---|--:|
| Before | 310 |
| Entries sifted in five short loops, not one with seven arrays (753f9192) | 265 |
| … and four tallies in turn, so that a row need not wait for the last one's sum | The same; dropped |
| … and the last sweep only for rows whose label differs from that of their 64 | A tenth less, and an ARI of .9910 for .9903 |
| Half as many rows for a patch's links | About 25 less, but a noisier ARI; dropped |

Before that last change, sweeps were two fifths, the copy a third, and patches a quarter.

## Other hints

None of these was built.

| Hint | What it would save | Why not |
|---|---|---|
| The banks' blocks, as labels | The patches and two sweeps: half of a tile | Only a search shows that a block is two communities. Where blocks fuse up to 2% of them, no verdict objects. A block's order already decides what a tile holds. |
| The same, tested by a few balls that should meet | The copy too | About a ninth of the rows must be read alone, at 800 ns each, which is the copy's price. Close communities would pass. |
| Last night's labels | The same half, and the votes of rows away from home: 2 s | They cannot split a community, so the tiles must run anyway. A first round has none, and a wrong label would last. |
| Each bank's own solve | All of the tiles | It moves the CPU to the banks, which have less to spare. |

## More machines

Ten ranks took 1.04 modelled seconds, or **0.69 of five's, where the aim is 0.65.** Rank 0's linkage and search take 0.13 s either way, and the votes only fell from 0.35 to 0.23.
A rank's halo shrinks far less than its rows, so sending and relabelling do too. The tiles' CPU stays the same, and so divides evenly. The hub's other stages were not modelled.

## Quality

Samples of real rounds on new graphs, each solved on two ranks and then refined twice on the sample, in place of the banks. No constant was tuned to them.
A *break* is one solver's result outside the Quality promise's bounds against the other's. No `central` was run.

| | Same labels as 8e1e7e7a | ARI, 8e1e7e7a | Now | Breaks, either way |
|---|--:|--:|--:|--:|
| 200 small hard graphs | 200 | .9781 | .9781 | 0 |
| 100 of 70,000 to 200,000 accounts | 99 | .9668 | .9668 | 0 |
| 18 with 450 to 700 communities, lifted to about 500,000 | 8 | .9784 | .9782 | 0 |
| 8 of 500,000, with leaves, chains, islands, processors and the like | 1 | .9763 | .9757 | 0 |

The first two sets hardly use tiles, which need many communities a bank. That is why the others were added.

Release 0.6 gave the same labels on the small graphs. It had .9672 for .9696 on the first 62 of the second set, .9772 for .9782 on the third, and .9763 for .9757 on the last.
Four of the 62, three of them with chains, are outside the bounds against 0.6's best of eight runs, though their ARI is higher. None of those four has changed since 8e1e7e7a.

**The hub's own labels are a little worse:** .9965 for .9974 on the lifted graph, and .9887 for .9915 with 20 large communities a bank. Those are single accounts, and no community is lost.
After two sweeps of refinement the first graph, at a quarter of the size, has .9976 for .9977.

## What failed, and wrong guesses

- **Reading only the rows that can have two heavy edges, and their partners.** A heavy edge mostly ends at a busy account, which always can. It took 196 ms for 198.
- **Votes that need no degrees** were to spare two cache misses of three, and gained a sixth. The rows that vote are 7% in runs and 1.5% alone, and the lone ones cost as much as decoding all.
- **A cheaper lone row.** It costs 1,100 ns. Reading its words singly, with no copies, took the same, and touching all rows' words ahead took 1,550. So it is not waiting for memory.
- A first gauge let a tile with blocks of 2,000 rows fall on either side of a threshold, which doubled the time at k = 20,000. It is continuous now.

## Left to do

- Regions are half of the real solve, and most of them the first vote. Far labels and lone rows cost more on those machines than the model knew.
- Components still read all rows after the last page, and make an array by slot: 5 s at full size. A tile's region is connected, so only the other rows would need the flood.
- A tile could keep its lone rows decoded for their vote, which is about 1 s.

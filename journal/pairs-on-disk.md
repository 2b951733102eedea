# Pairs on disk

**Problem.** A bank's round held up to 71 bytes of heap for each pair, so a full-size bank of 666 million needed 77 workers. It has to fit voters with 16 GiB and 13 GB
of free disk. Every stage then becomes passes over one file, and a pass is the round's inner loop. Its roofline, by an earlier study, is 2.4 ns a pair on the stand-in and 5.3 at full size.

Times are CPU, from made-up banks with 15 pairs an account, 73% of them inside a block and 14% to ghosts. The machine's load was 20 to 200 on 32 cores, so they are high and good to about a fifth.

## Where a pair is stored

Only the last was built. The others were ruled out by arithmetic.

| Layout | Bytes a pair | Why not |
|---|--:|---|
| In both ends' rows | 12 | 8 GB, and every formula runs twice |
| Once, in one end's row | 6 | Threads would add at any far end, so sums would need atomics and depend on their order |
| Once, in a grid of cells that threads take in a fixed order | 6 | Ranks would have to add up whole arrays after each pass, and results would follow the team's size |
| **Once inside a tile, and twice between tiles** | 6.1 to 6.8 | |

That pays only if a block fits a tile. At full size a block has 220,000 accounts, so tiles take up to 524,288, and end between blocks. They are cut by pairs, so a merchant ends
its tile, and a thread sorts about 17 million entries at most, or one account's. With no locality every pair is stored twice, and nothing else changes.

Entries are sorted by their far end, not by row. The far end is then a short step, outside numbers are read in rising order, and no loop has a row's end to mispredict. What needs a row's state, such as the walk,
keeps it in an array. That order now holds [within each strip](sampler-in-columns.md#strips) of near ends.

## Weights

The study's 16 bits err by 0.2%, always the same way for a common amount. A published conductance may be off by 0.9%, and the wire already spends 0.8. So weights have 20 bits, and err by 0.012%.

## Packing

| ns a pair | Bytes | Reading alone | With a gather and a sum at the ends |
|---|--:|--:|--:|
| 370,000 accounts, entries of any width in a stream of bits (56052ae3) | 5.8 | 4.4 | 7.6 |
| **In columns of ints** | 6.1 | 1.4 to 2.0 | 4.3 to 5.1 |
| 11 million accounts in blocks of 220,000, a stream of bits | 6.6 | 4.8 | 9.0 |
| **In columns** | 6.8 | 3.0 | 7.1 |

I had put the stream of bits at half a nanosecond. It was the largest part of a pass. Columns are unpacked by copies and by loops that the JIT vectorizes, but for the running sum.
So a pass is at about twice its roofline on the small bank. Reading through system calls was 6% of the first profile, and we did not try mapping the file.

## Building

Writers deal entries of 8 bytes into pages by tile. Each tile is then sorted by digits, and its packed form takes over the freed pages. Dealing costs 16 to 27 ns a pair, much of it the kernel's
fresh pages. Sorting and packing cost 20 to 27 with small tiles, and 36 to 55 with large ones, whose digits no longer fit the cache. That is the largest gap left: splitting a large tile by its top digit first should close part of it.
Joining both ends into one key saves a pass of four, but no time that we could measure.

The file at first kept the size of its unsorted entries, 11 bytes a pair, and a full-size bank's temporary files peaked at 12.8 GB. It is now compacted and cut short.

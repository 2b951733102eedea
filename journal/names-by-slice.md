# A bank's names, divided among its workers

**The problem.** At 400 million accounts a bank has 94 million names, and rank 0 hashed, aligned and seated them all, relayed every
page, and wrote the label table. That took 55 to 60 s of every attempt on four cores, and 16 GB of reads from working files. The round
was also written twice, once for rank 0 and once for the rest, and the two had to make the same calls in the same order.

## The design

There is one program, and every list is divided.

| List | Divided by | Why that way |
|---|---|---|
| The dictionary | Its own pages of 65,536 | A voter copies memory, and does nothing for each account |
| Alignment | Slices of the keyed hash | A slice is a stretch of the pseudonyms, so it is sorted, digested and mended with no other |
| Later messages | Pieces of 32,768 rows or 131,072 ghosts | They depend on neither team nor on mirrors, and an empty list sends nothing |
| The label table | Parts of a lasting hash | Look-ups need a hash that outlives the round |

The hub sees what it saw before. The uploads of the run below differ by 0.01%, which is their stamps.

## Measured

In one process, with one thread a rank: 6 million accounts with IBANs at three banks, 30 million transfers, processors, and the third
round of the process. The bank has 2.8 million names and 17 ranks. The machine was shared, so CPU times are good to a third; bytes are exact.

| Rank 0, and (a mean other rank) | CPU s before | After | MB sent before | After |
|---|--:|--:|--:|--:|
| `build` | 0.38 | 0.45 (0.34) | 23.2 | 15.9 (16.0) |
| `names` | | 0.03 (0.04) | | 3.9 (4.7) |
| Aligning, and giving out rows | 0.69 | 0.09 (0.14) | | 1.0 (1.7) |
| Resistances and sample | 0.32 | 0.19 (1.04) | 10.5 | 0.5 (29.7) |
| Label table | 0.92 | 0.04 (0.16) | | 2.3 (3.3) |
| `refine` | 0.12 | 0.02 (0.08) | 6.0 | 0.8 (0.9) |
| **All** | **2.46** (1.67) | **0.87** (1.80) | 39.7 (46.4) | 24.4 (56.3) |

Before, rank 0's 2.4 s followed the bank's size whatever the team. After, it reads shards like any other; in this run it still owned no
vertices. The price is a fifth more bytes between ranks, as names are shuffled twice. UUIDs add 8% to those, and no CPU that shows.
The links carried 66.03 MB in 253 messages before, and 66.12 MB in 1,390 after.

At full size, on 44 one-core workers a bank in a first round, `names` took 4.7 s and the label table 5.3 s, the latter while the hub worked.
`align` took 11.5 s at the mean bank, most of it waiting for the bank whose build ended last.

## Options that were priced and not built

| Option | Why not |
|---|---|
| Voters serve names by shard, which would save two exchanges | A cache miss for each of 94 million names on three machines, and 24 bytes a name on the wire for 8 |
| Shuffle hashes in place of names | With vertex, tally and a way back to the name they are as long as an IBAN, and mending would need the team. With names in the slice it waits on a thread of its own. |
| One file for the label table | Every voter would hash and write 1.1 GB after the labels came. With two files a part, only 130 MB is left for then. |
| Two threads for each peer, as before | 4,096 on a lone node with 256 slices. All slices now take each step together, on one thread. |
| Pack ids by their common stems for the shuffle | About 1.4 s at full size by arithmetic, and nothing for UUIDs |

## Wrong guesses

- **That a bank can choose its own number of slices.** In the first trial at full size the peers had no mirrors and so asked for one
  each. All eight fell to one rank, which took 55 million names and died. All banks now use the largest number that any asks for.
- **That the dictionary's size will do for that number.** It outlasts expired transfers, and 256 slices cost nine banks about 2.7 MB, more
  than a small graph's whole bound. The number follows the pairs, with one slice for each two million names as a floor.
- **That storing the table early is free.** All ranks' files at once held a sync of the log up for 0.9 s. A voter now takes 8 MB at a time.

## What was given up

Rank 0 used to keep the sealed upload, so a smaller team could send the same bytes again. Now only a team of the same size does, by
computing them again. A lost rank is replayed at a spare, so a team seldom shrinks.

Audit pseudonyms were the last list to pass through rank 0. Each rank now stores a part, and the clustering names their index.
Names are also [packed, and sliced earlier](start-of-a-round.md).

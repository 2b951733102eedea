# Names without the names

**The problem.** A full-size bank has 102 million names: 44 million accounts and 58 million ghosts. [Names by slice](names-by-slice.md) spread them over dozens of workers'
heaps, at 21 to 32 live bytes a pair, which is over 14 GB. Hashing, aligning and the label table cost 149 ns a pair on one warm thread. The round must now run on one voter, where this
work gets 3 GB at its peak, 1.5 GB for good, and 50 ns a pair, which is about 300 ns a name.

Three things were wasteful. Each name was hashed five times. It was packed, shuffled and unpacked twice. And it stayed in the heap until the end, though a sound round sends none.

## The design

| Step | Holds | Bytes a name |
|---|---|--:|
| `Directory` reads each page once, hashes each name once, and sorts the ids | 96 bits of SipHash, the bank, the order | 18, until the vertices are numbered |
| `Aligner` works on sorted hashes alone | The same bits, by bank | 16, until the peers agree |
| `RowMap` | Seats of ghosts, and the rows that each peer pays. An own account's row is its vertex. | 4, and 8 a ghost and 4 a paid row |
| `TableDraft` reads the pages again, and deals own names to disk by part | Rows in the table's order, earlier labels, a lasting key | 12 an own account |

By those sizes a full-size bank keeps 1.6 GB, and has 3.9 GB for a moment while the first step hands over to the second.

- **96 bits stand for a name.** The first 64 order it, and all 96 go into the digest. So a collision of tokens cannot also fool the digest, which is all that the key
  for each pair of banks was for. With 64 bits alone, two of 44 million accounts would be confused in one round of 19,000.
- **Tokens are the sorted hashes themselves.** They used to be scrambled, and each filter or list then scanned all accounts of the slice. Now it is a galloping merge, so a small peer costs a large bank only its own list.
- **Each list has the slices that it needs.** The payer knows its length, so nothing is negotiated. All banks used to take the largest bank's number, since a slice also picked a worker.
  For 48 banks on 200,000 accounts, alignment fell from 15,792 messages and 5.1 bytes an account to 6,768 and 0.85.
- **Every rank does all of it,** and only the table's parts are split. Sending a hash costs 12 bytes, which is 240 ns at the voters' 20 ms a megabyte. Computing it takes about 30.
- **Names that a peer lacks** are found by one pass over just the pages that have any. Those that a bank learns go to a temporary file, as further pages.

## Measured

Three banks of 6.9 million IBANs each, of which 3 million are their own; warm, in one process, on eight cores under a load of 70 to 90. CPU time is good to a fifth.

| ns a name | First version | Kept |
|---|--:|--:|
| Read, hash and sort | 85 to 130 | 75 to 125 |
| Mirrors, alignment, rows and roster | 100 to 150 | 100 to 140 |
| Label table, with the last one's labels | 195 to 315 | 160 to 200 |
| Its labels | 13 | 14 |
| The table, bytes an account | 26.3 | **10.9** |

The best of each adds up to 350 ns a name, or 54 ns a pair at full size's proportions, and the middle to 65. So the aim of 50 is missed narrowly.
In a first round of one full-size bank with no mirrors, the first step took 14 ns a pair and left 1.9 GB live, and the table 17, with no last labels to read. Alignment ran beside the build, and was not timed apart.

The label table alone, on one thread, in ns an own account:

| | Read and deal | Read back | Sort | Pack | Last labels | Labels, SHA-256 | Bytes |
|---|--:|--:|--:|--:|--:|--:|--:|
| IBANs | 49 | 9 | 53 | 27 | 69 | 22 | 10 |
| UUIDs | 138 | 13 | 106 | 67 | 135 | 37 | 21 |

**Packing** stores only the bits in which a bucket's 32 names differ, after trading the letters a to f for the bytes that follow the digits. It gains the round little CPU.
The gain is at the voters, which each receive, hash and keep 0.48 GB of a full-size table for 1.16. A block says whether it is packed, so tables of all releases are read by the same code.

## Wrong guesses

- **That packing could read the names where they lay.** Packing and the look-up each missed the cache for every name, and the table went from 200 to 255 ns. One copy in a short loop brought it back.
- **That one short read for each ring member is free.** A small bank has few parts, so each read parsed thousands of names: 30 ns a pair in all. A part now reads the pages of all its members at once.

## Priced and not built

| Option | Why not |
|---|---|
| Keep the lists of ghosts between nights, and permute them for the hub | It saves the hash, the sort and the mirrors, about 150 ns a name. But each bank must store 12 bytes a name, two banks' stored lists must agree after any restore, and a peer would hold a key that lasts. |
| Keep the table's names between nights, with new accounts in further layers | It saves about 100 ns a name. The table would hold ids after their last transfer has left, and its bytes would depend on the mirrors. |
| A table in the dictionary's order, sharing its pages | The same, and a look-up would probe every part. |

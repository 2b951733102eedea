# A bank's round from disk

**The problem.** A round held every pair in the heap, in a graph partitioned over workers. A full-size bank (44 million accounts, 58 million
ghosts, 670 million pairs) needed 162 GiB, on machines that idled all day. Its voters have four cores, 16 GiB and about 13 GB of free disk.

All figures are from `StageBench`, which replays one bank alone and warm. The machine was an AMD EPYC at a load of 30 to 200 on 32 cores, so
CPU times are good to about a third. Heap is live bytes.

## The design

1. **The ledger comes in pieces.** A voter copies ranges of its stored runs, half a megabyte at a time, and checks them by 16 KiB pages. Before, a reader took a whole shard with all its days.
2. **It is summed once**, into a temporary file of rows by payer, at 8 bytes a pair. That pass also marks the vertices and makes the checksums for quiet nights.
3. **Blocks** are found, or the kept ones checked, from that file. Rows are filed by thirds, so a step of the vote reads only its own voters.
4. **One counting sort numbers the vertices.** The ids are already sorted by the round's keyed hash, for the alignment. A stable sort by block then gives
   the upload's rows directly, shuffled anew each round. Places, slots, the order by degree and their maps are gone.
5. **The rows drain into tiles**, and their eight files are freed one by one, so the two copies never stand whole together.
6. **The close reads the tiles in two passes.** The first finds the accounts that might move or are busy, and copies their rows to a small file for refinement's turns. The second sums clusters and rings together:
   a watched vertex has the sign bit set in its label, so it costs no further read.
7. **Exact amounts** for the rings' members come from the ledger again. The first reading left up to 2,048 marks in each shard, so a search jumps to its rows.

### Teams

Every rank runs the same program, with whole arrays by account. Ranks divide shards and tiles, and share what they wrote. Sums are added in the tiles' order, and
nothing is drawn from ledger ids. So no message and no stored file depends on the team, which `RoundTest` checks byte for byte with 1, 2, 5 and 8 ranks.

The price is that workers no longer lower a rank's heap, and each repeats the work by account. By arithmetic two ranks exchange about 6 GB at full size, or 120 CPU
seconds on a network that costs 20 ms a megabyte. So a bank with no workers computes on one voter. The speed of a team on several machines was not measured.

A share is no longer kept between attempts. Any team now sends the same bytes, so building it again disturbs no other site.

## What it gains

A first round of a bank with 596,000 ids and 5.2 million pairs, on two threads. The old stages overlapped, so names are counted with the build.

| | Before (67767f74): ns a pair | Live MB | Now: ns a pair | Live MB | Floor, ns |
|---|--:|--:|--:|--:|--:|
| Names and reading | 64 | 112 | 60 | 19 | 3 |
| Blocks and numbering | 123 | 122 | 56, or 21 with kept blocks | 27 | 1 |
| Rows, with the alignment beside them | 68 | 232 | 50 | 29 | 3 |
| Refinement, sums and rings | 168 | 182 | 79 | 26 | 5 |

So the heap fell eightfold, and the CPU by less than half. **The aims of 55 ns for the build and 35 for the close were missed**, by about twice. The floors assume
bare streaming. What stands above them, from a profile: 18 ns to decode and sum the runs, about 25 in the kernel for the temporary files, 13 to deal a pair to
its tiles, 20 to sort those, 9 for the checksums, and 11 in refinement's own rule.

One full-size bank, with 102 million ids and 678 million pairs, in a first round on four threads. Its sums were generated straight into twelve real segments,
and it had no mirrors. Its eight peers held the ghosts and paid nobody. The files were in the page cache, and the heap was not capped.

| Stage | ns a pair | Live GB |
|---|--:|--:|
| `names` | 14 | 1.9 |
| `read` | 76 | 2.4 |
| `build` | 91 | 3.1 |
| `rows`, `tiles` | 81 | 2.1 |
| The sampler | 514 | 4.5 |
| `label table` | 17 | 2.7 |
| `labels`, `refine`, `sums`, `rings` | 78 | 3.7 |
| **All** | **872: 591 CPU seconds, in 153 s** | **4.5** |

At a twentieth of that size, kept blocks took `build` from 87 ns to 23. Temporary files peaked at 12.8 GB, nearly all that a voter has free. The tiles' file still held the
room of its unsorted entries then. It now shrinks, and the run was not repeated.

A bank of 2.7 billion pairs was not run, for lack of disk. With 33 million pairs, 560,000 accounts needed 64 MB where 2.2 million accounts needed 225, so the heap follows accounts.
By projection that bank needs the same 5 GB, and about 30 GB of temporary disk.

## Choices

**Rebuilding, against a kept file with the day's rows merged in.** A prototype of the merge cost 20 ns a stored pair when 7% of transfers are new, 41 at 20% and 107 at 100%. It replaces only `read`,
at 50 to 76. The rows must be shuffled each round, or the hub could link pseudonyms, so dealing and sorting stay. At best that saves 6% of a round, under a 30-day window, and it loses at today's turnover of 87%.
It also needs exact sums by day for expiry: a second ledger on a disk that has no room, with its own format and repair. Not built.

**Summing twice instead of a temporary file.** With kept blocks the ledger could be read once for the vertices and once for the rows. The second reading costs 30 ns and more through a pipe, where the file costs about 15. Not built.

**Workers' copies of the ledger** went. They held pairs × days in the heap to spare the voters a read, and the usual rank now reads from the voter beside it.

**A table in place of a merge.** A round needs a payer's pairs together, but in no order. So each run is read straight on, for 128 payers at a time, and a small hash table finds the repeats. The least of 150 runs, in ns a sum:

| Runs | Tournament | Table | Decoding alone |
|--:|--:|--:|--:|
| 1 | 15.2 | 19.2 | 8.6 |
| 8 | 25.6 | 17.6 | 8.5 |
| 20 | 30.9 | 17.9 | 8.5 |
| 200 | 46.2 | 21.8 | 8.7 |

**Pieces by bytes, not by key.** Pages by key would be the same at every voter, but the voter would have to decode its runs to cut them. With byte ranges it only copies. A reader that meets another voter's runs starts again from its last key.

## Wrong guesses

- I took the 13 ns of dealing a pair for a mispredicted branch on whether it crosses tiles. A version with no branch took 11.2 ns against 11.2, and was not committed.
- One shared bit set for the vertices, tested before each atomic write, cost 24 ns a pair at 10 million ids on four threads. Each thread now has its own, with plain writes. That gain was not measured apart.
- I expected each thread's scratch space to be small beside the arrays by account. With 32 threads all parts of a label table were in the heap at once, and the heap that a refusal had advised ran out. Now an eighth of them are.

## The estimate of the heap

`ShareMemory` was fitted to these peaks, which all fall in the sampler. It has since been given 9 more bytes an own account, for arrays that the sampler gained.

| Own accounts | Ghosts | Pairs | Threads | Live MB | Estimate |
|--:|--:|--:|--:|--:|--:|
| 0.22 M | 0.3 M | 3.4 M | 4 | 38 | 41 |
| 0.55 M | 0.01 M | 33 M | 2 | 64 | 85 |
| 2.2 M | 0.04 M | 35 M | 1 | 225 | 247 |
| 2.2 M | 3 M | 36 M | 4 | 353 | 382 |
| 44 M | 58 M | 678 M | 4 | 4,529 | 5,360 |

`AdviceTest` has a bank that first hears of 2 million accounts from its payer. The advised heap publishes, and three quarters of it do not.

# Sums by booking day, and account ids on disk

## The problems

| What was seen in 0.4 | Cause |
|---|---|
| Rows of 2019 were clustered under a 30-day window | The ledger knew only the day of logging |
| The same 400,000 transfers on each of 90 days were refused for memory in 400 MiB, though one day needs 70 | Readers sized their lists by stored pair-days, and the evidence of rings held every raw shard |
| With UUIDs a 12 GiB heap would fill in 1.3 days at the full rate, and the bank then refused batches | Every id was in the heap |
| A restart took 32 s at 172 million rows | The log hashed every file, each segment was read once more, and the index of ids was built anew |
| A reload after a failed checkpoint emptied the last copy | A restore deleted the old state's files before it had the new one's |

The format was to change once, so it also had to serve what comes next: corrections, the search for flows, a streamed round, and new members.

## Bins

Every row lies in a *bin*: its booking day, or none, and its day of logging (`Epoch`). A sum is keyed by pair and bin, and a cut is a set of bins.

- **Why not the booking day alone.** A window must hide a row by its date, but erase it only by its proven age, or a wrong clock would erase for good.
  A day's rows arrive over several days, so they have no one age. Counts are kept by bin too, which keeps a manifest exact under any window.
- **Why not a segment for each bin.** A newcomer's ten years would be 3,650 small merge trees, each spelling the same pairs again.
- **A bin costs a bit.** It is written only where it changes within a run. A ledger of one bin grew by 5%, half of that for the wider tag of mirrors. With 30 days mixed at random it is 20%.
- **Folding and erasing are a map**, from bin to bin (`BinMap`). Readers apply the cut's own map, and merges apply the newest one when they get to it.
  So no result depends on when a voter merged. The table of bins is never shortened, since names refer to it: 60 bins a day are 22,000 small rows a year.
  Booking dates are confined to three centuries so that junk cannot make millions.
- **Files go by the bin's epoch, not by the day of writing.** The first plan put a correction into today's segments. Each day's files would then hold a few rows of every earlier day,
  and all 30 would be rewritten every night to erase them. With a memtable for each epoch, a day's files are dropped whole. Only rows booked for the future cost one rewrite.
- **A correction is not a negative row.** That was the first interface. A sum also counts its payments and reversals, and the negative would have counted as a reversal. It now takes the original's tally out.
- **Mirrors have a 32-bit tag of the payer**, where 23 were enough for netting, because the search for flows must match a mirror to its original at the other bank.
  With 8 bits of bank the key fills 63, so the tournament that merges runs can no longer pack the run's place beside the key. Carrying it in a second array, still without branches, costs about 3 ns a pair.

### The day of a cut

`Dates` takes off every jump that a running node has seen, for good. That suits ages, and is wrong for a calendar: clocks that were a year behind and are put right
would keep every booking day a year too long. Believing the agreed date instead would empty the graph whenever all clocks of one host jump together.
So the jump is believed as far as rows bear it out, by a booking day within four days of the new date. A day that is yet to come starts its proven age from that day.

## Account ids on disk

Pages of 65,536 ids are mapped in the layout that the heap had, so a round's pages are still a plain copy. Hashes go from one table in the heap, of at most a million, into sorted files
that merge at a ratio of four. A mutable mapped table would be one probe, but could not be hard-linked into a checkpoint.

Damage must never make a known id look new, or one voter numbers it twice and all its later sums differ.

- Checking each page once, at its first use, misses what the disk returns after an eviction.
- Checking a 4 KiB block at each look-up would cost more than the look-up.
- What was built checks only a *miss*. An id that is found is its own proof, since the bytes are equal. Each cache line of hashes has a check word, and each 256 bytes of a page a checksum.

One thread interned batches of 8,192, first all new and then known ones at random. All figures on this page are from six cores of a crowded machine, and times are good to about a third.

| 41 million ids | New, million a second | Known | Heap, MiB | Disk, bytes an id | Restore, s |
|---|--:|--:|--:|--:|--:|
| Ten digits, 0.4 | 2.2 | 6.9 | 539 | 12 | 6.4 |
| Ten digits, on disk | 1.9 | 4.8 | 3 | 20 | 0.14 |
| UUIDs, 0.4 | 1.2 | 3.2 | 3,039 | 38 | 12.0 |
| UUIDs, on disk | 1.8 | 2.1 | 3 | 58 | 0.13 |

That was just after a table had been saved. With a nearly full one the heap is 28 MiB and the restore 0.4 s. A known id costs half as much again, and in other runs twice as much:
a profile shows the time in the first touch of mapped lines, of which there are now several for a look-up. Comparing by words instead of bytes gained nothing that could be measured.
All files were in the page cache. A dictionary beyond it was not measured.

**A trap.** A merge first closed its inputs under their readers, who were to catch the exception and try again, as readers of segments did. A seeded test then failed with "interrupted":
closing a shared arena also sets the interrupt flag of any thread that is reading it. On the thread that applies the log, that would have reloaded the voter. `Readers` now counts them, for segments too.

## A quick start

A process's first load hashes the smallest 64 MiB of its checkpoint. It checks only the length of the other files, if the machine checks them as it reads, and leaves them to the `Scrub`.
Every later load may be due to damage, and reads all. So does a start under an overrule, whose order would otherwise be spent before the damage was known.
The cost: a site's only voter with rot in a large file now starts, and stops when it meets it, where it used to refuse at once.

A restore links the checkpoint into a new folder, and deletes the old one only when the new state stands. Closing a store deletes nothing.

One voter took about 50 million rows among 40 million UUIDs, and was killed and started three times:

| | Ready after, s | Heap in use, MiB | Disk, MB | CPU seconds of the load |
|---|--:|--:|--:|--:|
| 0.4 | 17.6, 14.8, 22.2 | 1,273 | 1,320 | 214 |
| Now | 4.7, 9.7, 7.0 | 33 | 1,788 | 244 |

## What the sums cost

Twenty million rows of one bank, a seventh of them mirrors, with merges kept in step. Two runs each of one bin:

| | Adding, ns a row | Bytes a row | Reading edges, ns a pair | Reading evidence |
|---|--:|--:|--:|--:|
| 0.4 | 62, 66 | 6.65 | 23, 25 | 30, 35 |
| One bin | 79, 90 | 6.99 | 26, 29 | 50, 51 |
| 30 days mixed | 85 | 7.96 | 40 | 60 |

Evidence now adds a shard's days up into one run, and holds only that. These 25 ns are about 1% of a round's 2,400 a pair.

The aim was a load and a round no slower than in 0.4, and it was missed. Nine banks with a million accounts took 152, 136 and 152 CPU seconds to load in 0.4, and now 174, 190 and 156.
Their first three rounds took 310, 328 and 339, and now 339, 355 and 343. The builds also differ in how rows are named, and the tables above explain only a part of either gap.

Applying plain batches among 1.3 million accounts took 561 and 601 ns a row in 0.4, and then 1,145 and 1,052. One cause was that accounts were numbered 2,048 rows at a time, too few for the dictionary
to share among threads. Blocks of 16,384 give 1,023 and 849. The figures above are from before that change. The rest has not been profiled.

## How it serves what comes next

| Need | What is there | What is left |
|---|---|---|
| The search for flows | `DaySums` gives directed sums by day, of mirrors too, for at least 45 booking days, and an older pair's sum and count | An older pair's largest three-day sum, which the study asked for, is not kept: it cannot be corrected exactly |
| A streamed round | Numbers of accounts are permanent. A shard is a sorted stream, and `ShardCopy` tells which segments are new. | A reader still takes one shard whole, with all its days: 1/256 of the ledger for each thread |
| Cheap loading | A segment is self-contained: sorted runs and their bins. A leader's finished run can be added as one. | The entry that carries it |
| Members | Banks have permanent numbers to 255, and a stored roster. A newcomer's history is dated rows in new bins, and a total with a non-member moves to an edge as a correction. | Changing the roster. A round still takes only 64 banks. |
| Ids that leave | A page can be written again with holes, and a merge of hashes can drop entries | [Built since](ids-that-leave.md) |

**Tests.** `BooksModelTest` compares every snapshot with a plain list of rows, through merges, corrections, windows, folds and restores. Also `BookingDaysTest`, `DictionaryTest`, `DamageTest`,
`LedgerTest`, `UnreadableFilesTest` and `SmallHeapTest`.

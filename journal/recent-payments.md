# Recent payments, for traces

**The problem.** A trace needs one account's single payments, in order, within a second of their being saved. The ledger kept sums by pair and day, in runs with no index, and dropped the time of day. A full-size bank has 1.2 billion rows with only a day, and ingest was to lose at most a tenth of its rate.

**The choice: file only rows that have a time, and read all others from the sums.** What a pair's sum of a day has beyond its timed rows is a payment of that day. That one subtraction also covers rows from before level 4, times that have expired, amounts too wide for a long, and reversals without a time.

| Option | Why not, or what it costs |
|---|---|
| File every row by account | At the measured 12.4 bytes a record, 13 GB more for 14 days of the full size, and its load would pay for rows that have no time. Not built. |
| Timed rows in `PairStore` | A key has 63 bits, and a mirror needs 81 for its account, second, bank and tag. Not built. |
| Keep only large rows | A quarter of the disk, but "large" needs a currency, and the rule needs an account's small payments to know its habits. Not built. |
| Store marks in the sums' runs | A new segment format for every old file. Instead, the first search that passes a place leaves a mark there, in the heap. So the first look-up in a shard of a new segment reads up to its key: an estimated 40 MB at full size, not measured. |
| **`RecordStore`, a shelf for each bin** | A day expires, or is erased by the window, by deleting files. |

An id is found through the table of names, which already has its accounts, amount and day. A byte of the name in each record tells equal payments of one day apart, also when one of them is corrected. The times travel beside a batch's rows, in three bytes each, so no old entry is read in a new way.

Days count back from the newest day that has times, and not from the clock, so a feed that is behind or replayed keeps its times. Midnight counts as no time, since many systems write a date so; ordering such rows first would hide a mule's payments of the same day.

## Ingest

One voter in one process, 3 million rows among 500,000 accounts, 74% within the bank. CPU nanoseconds a row, the mean of two runs on a crowded machine, before and after the first version:

| Rows | Parsing | Applying | All threads | Bytes on disk |
|---|--:|--:|--:|--:|
| Day only | 552, 570 | 290, 299 | 1,062, 1,100 | 9.8, 9.8 |
| Day and id | 780, 789 | 638, 668 | 1,917, 1,952 | 31, 31 |
| Times in no order | 1,594, 556 | 301, 364 | 2,085, 1,204 | 9.8, 31 |
| Times in order | 731, 616 | 315, 408 | 1,212, 1,264 | 9.8, 31 |
| Times in order, and id | 956, 781 | 663, 717 | 2,065, 2,052 | 31, 52 |

Parsing gained because dates were remembered by their whole text, which a time makes unique. The clock is now split off first.

**Wrong guess: that this would pay for the rest.** One voter parses, and three apply. With three real voters on the same few cores, all rows within the bank, and the two builds taking turns:

| Load | Before: seconds, CPU seconds | First version | Final |
|---|--:|--:|--:|
| 3 million, day only | 3.6, 16.1 and 5.6, 17.5 | 3.5, 17.7 | 5.8, 18.5 |
| 6 million with times | 6.3, 32.8 and 6.6, 34.6 | 8.5, 43.2 | 7.8, 42.0 |
| 1.5 million with times and ids | 1.8, 14.2 and 2.4, 16.6 | 2.3, 16.4 | 2.6, 19.3 |
| Batches of 100 with both: median and 99th percentile, ms | 4.0, 7.2 and 5.6, 11.7 | 3.4, 6.5 | 5.4, 12.2 |

The first version dealt each record to one of 256 growing arrays in the log's thread, which then took 31% more CPU over all loads. Appending to one list, and dealing in the saver, left 10%. **A bulk load with times and no ids still loses 15% of its rate on shared cores, which misses the aim.** Over all loads, saving took 4.3 CPU seconds, merging 3.0, and applying 1.6 more than before. Putting merges off until a load ends is the next thing to try.
A later trial of five warm turns each, with 74% of rows within the bank, agreed on the CPU: a median of 21.8 s against 15.5 for 3 million rows with times, and 14.2 against 13.4 for 1.2 million with ids too. At a load of 260 its wall times said nothing.

`ingest` of a million rows with times and ids took 13 s against 10 twice, with about the same CPU at the client, and once 32 s against 47 on a machine that was more crowded. That settles nothing. The round reads no new file, and was not timed.

### On a quiet machine: a quarter, and not 15%

Three voters have four cores each, and nine clients send batches of 20,000 rows with no ids, six in seven within the bank. Builds alternate, three runs each. Rates are in million rows a second.

| Rows | 0.6 | b323bc42 | CPU s, 0.6 and now |
|---|---|---|---|
| Day only | 2.31, 2.57, 2.63 | 2.47, 2.37, 2.51 | 48, 51 |
| **With times** | 2.58, 2.56, 2.47 | **1.89, 1.84, 2.03** | 49, 74 |
| With times, all voters on the same four cores | 1.33, 1.37, 1.36 | 0.80, 0.91, 0.94 | 41, 61 |

By the threads' own clocks, on a busy machine, a load that cost 0.6 82 CPU s cost 36 more: merging 12, saving 10, the collector 4, and 3 or 4 each for applying, checkpoints and the compiler.

**A faster sort was a wrong guess** (211520c6, since removed). It sorted one word a record, merged a stretch at a time, and let 64 files gather under a load. Alone, a record then cost 31, 91 and 99 ns to add, save and merge, against 29, 91 and 116.
The load still lost 16, 21 and 29%. Both sorts wait for memory, which a profile of Java's frames had shown as computing.

To lose only a tenth, a load could sort nothing. Its rows would then be found by scanning until it had ended, and a load that went on would be as slow as now. That was not built: the full size's feed is under a hundredth of this rate.

## Look-ups

14 million timed rows over 14 days, a quarter of them to one merchant, with warm files. Milliseconds, median and 99th percentile:

| | Each way read by itself | A day's records read once |
|---|--:|--:|
| An account's statement | 21, 176 | 4.6, 12 |
| A payment by its id | 6.6, 22 | 4.4, 8.7 |
| The merchant's statement, which is cut | 22, 87 | 15, 30 |
| The merchant's mirrors from one payer | 207, 374 | 117, 193 |

The merchant's rows are not copied, so its difference is the machine's noise. A search of one pair looks at 2 million records at most, and then falls back on the day's sum.

## Limits

- Sums are filed by payer, so an account's statement lacks what customers of its own bank paid it without a time.
- An id by account, or that of a non-member's payment, is found only with its payer, which is part of its name. One from the payee's statement, with ids by account, is not found.
- A row that comes again with only another time is a repeat, and keeps its first time.
- The files are checksummed and erased like the others. No file of the ledger is encrypted.
- At 7,000 timed rows a second the files take 13 GB a day, and after 14 days their index takes 55 MB of heap. Both are reckoned from 12.4 bytes a record.

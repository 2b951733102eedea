# Ids that leave

**Problem.** A bank's dictionary kept every id that it had ever seen. With 5% of accounts replaced each night, its files and a round's arrays would double within a month, while the graph stayed as large as it was.
A window erased transfers but not who had made them, and the ids of a bank that had left stayed too.

## Which ids are unused

Every voter must free the same numbers at the same entry, although each has merged other files. Only the last option was built; the costs are estimates for 100 million ids.

| Option | Verdict |
|---|---|
| The leader reads all sums and names, and logs a list | Ten minutes a night for a month's window, and a list that outgrows an entry |
| A last day of use for each account | 100 to 200 MB of heap, written at every checkpoint |
| **A bit for each account and day of logging** | 12 MB a day. Only today's set is in the heap, and a sweep is an OR of the rest. |

A set goes once its bins are erased and their names forgotten, since a name's record has account numbers too. One row booked for 2099 would have kept its whole day's accounts,
so rows booked ahead have sets of their own, by powers of four of their lead. The price of bits is that a correction frees nobody until its day leaves.

Converted ledgers mark all their accounts in their newest day. Marking by sums would be exact, but voters have dropped different sums that cancel.

## Numbers are used again

Numbering anew would rewrite every segment, since a shard is a number modulo 256. Numbers that only rise would run out in three years at two million new ids a day.
So new accounts fill the holes in ascending order, and one cursor says which are taken.

| Hazard | Answer |
|---|---|
| A batch is numbered, a sweep overtakes it, and its numbers go to others | A sweep starts the dictionary's digests anew. The batch is refused, and its node logs it spelled out. |
| A round reads a page whose holes are being filled | A cut keeps its cursor. A sweep does nothing while a cut is held, and is logged again. |
| One hole on each of 1,500 pages makes a batch open them all | A page is filled only once an eighth of it is free. So there are at most 8/7 as many numbers as there ever were accounts at once. |
| Sources with no account in common were told apart by ranges of numbers | They go by order of arrival since the last sweep. Otherwise a file's second batch would be refused for what its first had filled. |
| Files are rewritten at different moments | A look-up checks the set of holes, so no answer depends on the files. |

Label tables spell their own names, and were not touched.

**A bank that has left** still has sums and names that refer to its numbers. Each of its ids becomes a tombstone with the 32-bit tag that a non-member's account has anyway. That is enough to know its rows when they come again.

The sweep is the first entry of level 2. It could have been part of a cut, but a voter at level 1 would then have numbered accounts differently without noticing.

## Thirty nights

`bench nights --accounts 200000 --k 100 --nodes 3 --seed 1`, on four cores of a crowded machine. Every round had exactly the window's transfers and accounts.

| Night | 8 | 12 | 16 | 20 | 24 | 28 | 30 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Round, s | 2.8 | 3.7 | 3.4 | 3.4 | 2.8 | 2.6 | 2.8 |
| CPU seconds of load and round | 16 | 20 | 19 | 18 | 16 | 15 | 15 |
| A voter's ids, thousands | 214 | 214 | 214 | 214 | 214 | 214 | 214 |
| Its memory, MiB | 455 | 469 | 482 | 478 | 479 | 499 | 494 |
| Its disk, MB | 128 | 235 | 241 | 285 | 226 | 291 | 220 |
| Its open files | 142 | 141 | 143 | 142 | 143 | 143 | 143 |

Until the window was full the ids grew by 11,000 a night. The disk rises for longer, because a night here takes seconds, and the files of dropped clusterings wait for minutes of real time.
After that it follows the log between checkpoints. Sixty nights among 40,000 accounts stayed level from the thirtieth on.

The memory of all processes together rose from 4.2 to 4.9 GiB, and had not stopped. It is not live data: after 42 nights among 20,000 accounts, a voter had 42 MB of that and an engine 10. Heaps that slowly touch their pages are the likely cause.

**What it costs.** Marking is 3 of a follower's 55 CPU seconds in a bulk load. A sweep was not timed at 100 million ids.

**What is left.** The numbers never shrink after a spike: a hole takes 8 bytes on disk, and its place in a round's arrays. Without a window nothing is erased, so only a leaver's ids go.

**Tests.** `SweepModelTest` has churn, corrections, a departure, sweeps that overtake batches, and a voter that is killed and replays. It then searches every file for ids. Also `SweepTest`, `DictionaryTest` and `NightsBenchTest`.

## Details that the manual leaves out

- **Rows booked ahead.** Beyond 4,096 accounts for one future day, or 131,072 in all, an id may stay until other rows that were booked ahead beside it have left.

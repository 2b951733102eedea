# A bank's voters in 3 GiB

**The problem.** The projection to 400 million accounts needed 32 GiB at each of a bank's voters, where the target is a
machine with 4. Such a bank has 44 million accounts and pays 58 million foreign ones.

## The inventory

At a tenth of that size on 33cead8, with a full collection every half second of a round. The totals are measured; the
round's parts are read from the code, and are not all live at once. Bytes are for each account that the bank knows.

| | Before | Now |
|---|--:|--:|
| Names, and where each begins | 13 + 4 | 8 |
| The index: 8-byte slots, 37 to 75% full | 13 | 5.7 |
| **Idle, measured** | **31** | **14** |
| Badges for the workers | 8 | In bands of 32 MB |
| Vertices by account, and seats by vertex | 8 + 4 | One array of 4, used twice |
| Alignment's lists, hashes and sort keys | About 20 | 3.5 for the sort; the rest on disk |
| The upload at 15 pairs an account, coded, sealed and queued | 8, twice | On disk |
| The label table and its draft | 10 | On disk |
| Labels by seat, by vertex and by row | 13 | 5 |
| **A round's peak above idle, measured** | **31** | **9**, with the lists still in the heap |

That is 6 GiB of live data at full size, with a smaller upload than a real one, and a worker's share on top at two of the voters.

## The dictionary

Ingest reads it at random, twice a row. Options that I priced and did not build:

- *Mapped from its files.* The names are 1.4 GB, and a heap of 3 GiB leaves about 0.5 to the page cache. Most rows would
  wait for the disk, on the one thread that applies the log.
- *Fingerprints in place of names.* They need 12 bytes to be safe, which is no less than a name.
- *Divided among workers.* Workers hold nothing that cannot be computed again, and ingest would then depend on them.

So it stays in the heap and got smaller. An id's last ten digits go into 40 bits, and what comes before is shared within
a page. Slots have four bytes, with as many bits of hash as the number leaves. The files are as they were, so there was
nothing to migrate. An id with no such pattern costs 6 bytes more than before for its name, and about 7 less for its slot.

One thread, nanoseconds a record, on an overloaded machine:

| | 850,000: before | After | 30 million: before | After |
|---|--:|--:|--:|--:|
| Adding a new record | 246 | 560 | 688 | 982 |
| Finding a known one | 135 | 128 | 215 | 148 |
| Hashing names in a random order | 206 | 46 | 260 | 43 |
| Hashing them in order | 16 | 31 | 12 | 20 |

New records became dearer, since a stripe that grows must hash its names again. After these runs, 4ec8b3c let an index of
under 20 million double and stay loose. One wrong guess: I took the copying loop to overlap its own cache misses, and removed
the loop that fetched ahead (3b82925). Copying names then took 30 s of a full-size round, against 9 with it back.

## The round

Each list is written once and read in order, and each stage has one table that it reads at random. So lists became columns
in a depot, which is the heap for a small bank and a folder for a large one, and the code is the same for both. I did not map
them: random writes to a mapped file are written back again and again.

Moving alignment to the workers would also shorten the gateway's time, which is now the longest part of a large bank's round.
At half size it worked for 45 s and a worker for 14. That was not built.

Three things outside the round's own arrays would each have filled the heap:

- The outbox kept every body until its attempt ended. It now asks for an upload's part again when it sends it.
- A voter made shards of 24 MB faster than it could send them, for 30 workers at once. Unsent replies are now bounded.
  This follows from arithmetic; the runs below had shards of 4 MB.
- The other two voters took a worker's share, beside their dictionaries.

With a few mirrors late, mending read all of the bank's tokens twice for each peer. The round read 21 GB of working files,
and about 16 after 06e0f91.

## The runs

One real bank, with its log, file store, HTTPS and workers in separate processes. The other eight banks and the hub were real
nodes whose computation was replaced, in a scratch build, by a script that sends messages of the right size. At full size
the workers kept every edge in place of sampling, as sampling would have taken 34 GB. So these runs show memory and time, and say
nothing of labels. `RoundTest` holds those to be the same bytes with any depot.

| Size | Heap | Commit | Round, s | Voter's CPU, s | Full collections | Note |
|---|---|---|--:|--:|--:|---|
| Full | 3 GiB | 3b82925 | 106 | 110 | 0 | First round |
| Full | 2.5 GiB | 3b82925 | 120 | 166 | 4 | After a kill; beside 6,041 batches and look-ups, none of which failed |
| Full | 3 GiB | 3b82925 | 154 | 177 | 0 | Profiled |
| Full | 3 GiB | Before 06e0f91 | 155 | 130 | 0 | Profiled; load average 185 |
| Full | 3 GiB | 06e0f91 | 172 | 142 | 1 | Load average 213 |
| Half | 1.5 GiB | 4ec8b3c | Refused | | 4 | A scripted bank ran out of its own 400 MB |
| Half | 1.5 GiB | dd3e98b | 77, 69 | | 3 in all | Real sampling, three voters, no mirrors |

The longest full collection took 0.22 s. The page cache was never short, so the time on a real small machine is not known.

The stand-in is neither faster nor slower. `bench round --nights 1`, alternately on a quiet machine, 33cead8 against the same with
these changes up to 4ec8b3c:

| | Before | After |
|---|---|---|
| Ingest, CPU seconds | 209, 190, 189 | 182, 187, 190 |
| First round, s | 5.67, 5.42, 5.49 | 5.49, 5.49, 5.63 |
| Later round, s | 5.22, 4.93, 4.95 | 4.89, 5.10, 4.93 |

There the work on names is under a tenth of a bank's, and most of it runs beside other stages.

`bench bulk --accounts 1000000` was alternated on the shared machine, while its load average fell from 130 to 59. In millions of
transfers a second, 52ae4b8 gave 1.07, 0.69, 1.41, 1.48, 1.32 and 18c624f gave 0.70, 1.31, 1.53, 1.54, 1.27. Two earlier runs of the new code,
under a load of 180, gave 0.59 and 0.83. The spread is the machine's, and hides any difference.

## Two suspicions that did not hold

**Merges that outlast a load.** In three of the stand-in's banks, cut right after the last row, merging went on for 0.00, 0.01 and
0.13 CPU-seconds. Reading the cut took 0.22 to 0.29, against 0.18 to 0.22 once merged. Nothing was changed for it. But the
sample that decides on a merge is two whole partitions, which at full size is ten times a memtable, so it now waits for 2% of growth.

**Disk after ten loads**, once measured at 1.21 times. Two clusters gave 1.09 (68.5 to 74.5 MB, and 68.4 to 74.9), and no reading
after any of twelve loads passed 1.10. Longer sums explain that, and unmerged repeats may add a tenth. A checkpoint that falls on
a load's last entry would keep a merge's inputs, about 7 MB for one bank, which fits the old figure. I looked for one after each
load and saw none, so that cause is not confirmed.

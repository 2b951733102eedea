# The table of names

## The problem

Every row with an id is looked up before it is saved, among up to two billion names at a voter with 16 GiB. The aims were 400,000 rows a second
in a table that does not fit the page cache, and 24 bytes an id. The table of idempotency keys, which was to hand, gave half of that rate at 39 bytes:
it took one key at a time under a lock, made an object for each record, and stored the whole digest, the log position and a Bloom filter.

## What was chosen

A merge tree of immutable files, so that a checkpoint stays a set of hard links.

- **No bit of a name is stored twice.** The first bits are the group, which is implicit, and the next 16 are the filter. A separate Bloom filter
  would add 1.4 bytes and miss once in 200 times; these prints add nothing and miss once in 2,000.
- **88 bits, not 96.** The rest of a name then fits seven bytes in every file of over 1.3 million records. With 96 it takes eight up to 335 million. Among
  two billion names a new one meets another once in 10¹⁷ times, or once in 600,000 years at a bank's full rate. With ids the result is a refusal, since the contents differ.
- **A bin instead of a position.** Names are forgotten by bin, and most records of a file are in three bins, which two bits of the head byte tell apart.
- **Each index block has its own checksum, checked at every probe.** A flipped bit in a print would hide a name, and so count a transfer twice at one voter.
  Checking a page only at its first touch would be cheaper, but misses what the disk returns after an eviction.
- **Sorted batches in up to eight lanes.** A lane starts 32 cache misses together, and has its own descriptor for the groups that it must read.
  Groups are read by system calls: a fault in a mapping would read ahead, by 8 MB on the test machine, and evict the index.
- **Merges have two threads.** The largest takes over a minute, in which hundreds of small files would pile up behind it.

## A trap: forgetting a correction

A correction can move a name to a day that is forgotten before its original's. If a merge then dropped the correction, the original would come back from an
older file, at the voters that had merged and not at the others. So a record that replaces another is marked, and stays until a merge reaches the oldest file.

Forgetting by log position needs no such mark, and was the first plan. But one row dated next week would then put next week before the horizon.

## A trap: stranded files

A test of a steady feed failed once under load with too many files. Merges that are behind end out of order, and leave small files between large ones. A merge needs three of like size among twelve neighbours,
so with five small ones in each gap none was ever due again: a planted layout of 36 files stayed at 36. A file now counts as no smaller than any newer one, which bounds the number by a logarithm whatever the order.

Nothing bounded the backlog either, although merges run in the idle class and can starve. Beyond 48 files the writer now merges for itself. The test of whether merges have ended also had a race, which could have failed that test by itself.

## Figures

`crosscut bench names --names 500000000`, on four cores that other work shared, with a heap of 1 GiB and values of 13 bytes. Each name is sought and then put.
Every 2 s a script told the kernel to drop the cached pages of each file over 200 MB. That leaves the mapped index and what a merge is reading: 1.0 to 2.7 GB
of 6 to 13 GB were cached. It stands in for a small machine. The virtual disk may have a cache of its own.

| Names, millions | 50 | 100 | 150 | 200 | 250 | 300 | 350 | 400 | 450 | 500 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| New names a second, thousands | 887 | 861 | 1,148 | 962 | 641 | 929 | 1,200 | 1,144 | 818 | 582 |
| CPU µs a name, with merges | 1.6 | 2.1 | 1.7 | 2.2 | 2.5 | 2.2 | 1.9 | 2.0 | 2.3 | 3.1 |
| Files | 10 | 7 | 11 | 7 | 15 | 8 | 9 | 8 | 8 | 10 |

A name takes 23.7 bytes, of which 2.6 are index and should be cached: 5.2 GB at two billion. With all in the cache, 50 million names went in at 1.4 to 2.2 million a second.
Two billion were not run.

**Repeats of old names are slow when they are not cached:** 38,000 a second, against 507,000 from the cache, since each is a read of the disk. A consumer that restarts
repeats recent names, which are cached. Loading a very large file again pays the full price. Reading whole stretches of a file for a large dry run would mend that.

**Through HTTP,** `feed --transaction-ids` saved 760,000 owned transfers a second at a bank of three voters, with the table in the page cache. At `--rate 13400`, a bank's share of 60,000 a second,
the p99 of an acknowledgment was 12 to 17 ms in 13 of 15 spans of ten seconds, and about 30 in the others.

## The thread that applies

One voter and `feed` shared four cores, and 151 million owned rows with ids went in beside their mirrors. Every 2 s a script dropped the cached pages of each file of names over 100 MB, which left 0.5 of 3.7 GB cached.
The rate fell under the aim, with a core and a half idle: the thread that applies the log searched every file for each name, and stopped to write every full memtable.

- The newest files now share a Bloom filter in the heap, of at most 27 MB for 17 million names. A new name costs one word of it. Only the last two filters are kept, and none is stored.
- A full memtable is written by another thread, and searched meanwhile. My first version let its older record override a newer one, which the model test found at once.

| One run each, both changes together | Before | After |
|---|--:|--:|
| Owned rows a second, in all | 418,000 | 455,000 |
| In the last whole 30 s | 342,000 | 467,000 |
| CPU seconds of that thread and its helpers | 355 | 253, and 34 aside |

The machine was less crowded at the end of the second run. At 6,700 owned rows a second afterwards, the p99 was 11 to 23 ms in 11 of 12 spans of ten seconds, and 41 in the first.

# Bounding a voter's memory

Three things grew without a bound: keys, account ids and request bodies. All runs below shared a 32-core machine at a load of 40 to 75,
so times are upper bounds.

## Keys

A key took 48 bytes of heap. One transfer a request at 6,700 a second is 4.05 billion keys a week, or 194 GB. Nearly every look-up is for
a key that is absent, and all run on the one thread that applies the log.

| Option | At 4 billion keys (computed) | Verdict |
|---|---|---|
| Only a filter, or shorter digests | A false "already saved" drops a transfer | Wrong |
| One hash table on disk | 6,700 random reads and writes a second | It changes in place, so a checkpoint could not be hard links |
| Sorted files | About 50 files, so 335,000 reads a second | Too slow |
| `BlockFile`s with filters in the heap | 5 GB of filters and 300 MB of index | Not bounded |
| RocksDB | Would work | A native library and a second kind of checkpoint, for one table |
| Sorted files with a mapped filter for each bucket | 50 slots of 128 bytes a look-up, and a read in one look-up of four | Chosen |

Only the chosen one was built. Digests are uniform, so a bucket's place follows from the digest and there is no index. Voters merge at
different moments and must still agree, so a key is forgotten by its log position, whichever file it is in.

| Keys in one table, heap of 48 MB | Files | Bytes a key | Absent key | Present key |
|---|---|---|---|---|
| 1 million | 4 | 29.7 | 0.7 µs | 6.5 µs |
| 17 million | 3 | 29.7 | 0.6 µs | 5.2 µs |
| 134 million | 3 | 29.7 | 1.1 µs | 7.4 µs |
| 250 million | 12 | 29.7 | 4.8 µs | 6.4 µs |

These are CPU times with the files in the page cache. A full week was not run. At 0.4 µs a file, its 50 files would take
13% of the applying thread, and the reads about as much again on a solid-state disk.

Three voters with 256 MiB of heap each took one transfer a request from 150 connections for ten minutes: 4.02 million requests, none refused,
at 6,658 to 6,741 a second in every minute. After the first minute the median was 4 to 14 ms and the 99th percentile 22 to 54 ms. The live
heap was 100 MB after six minutes, much of it the log's cache. The three voters used about seven cores, in a flat profile of HTTP, TLS and
thread hand-offs.

## Account ids

With UUIDs and 256 MiB, voters acknowledged 3.8 million ids, died, and died again at each replay.

| Option | Verdict |
|---|---|
| Refuse by the heap in use after a collection | It includes rounds and soft references, so a round would stop ingest |
| Let a follower stop storing entries when it is short | Two small followers would stop rounds too |
| Move the dictionary to mapped files | Removes the limit, but makes every row a possible disk read. 94 million UUIDs fit in 5 GB. |
| Count the ledger's own arrays, against the smallest voter's heap | Chosen |

Voters exchange their heap limits and not their states. The ledger is the same everywhere, so the figure cannot lag behind a fast load,
and it still holds while that voter is down. The leader checks too, because a follower that is catching up sees a smaller ledger.
Batches with no new id are refused as well: telling them apart would need a look-up of every row before the log.

## Bodies

240 unfinished bodies held 980 MB, and 246 trickling ones took every thread. Virtual threads would lift the second limit and not the
first. Jetty's eager reader frees the thread, but has no common budget and reads before any token is checked. `Bodies` reads without a
thread and charges what has arrived. A budget alone lets sixteen stalled senders shut out everyone, so the oldest unfinished body is evicted.

## The cost

A load of 30 million transfers into three voters took 19.8 and 25.5 s before, and 20.2 and 28.8 s after, in alternating runs. The voters'
CPU time rose from 183 and 189 s to 200 and 202 s. The second build also had stricter checks of each row, which were not measured apart.

## Details that the manual leaves out

- During a bulk load a bank's voter takes up to a twelfth of its heap's size outside the heap. Pinned cases and notes lie outside it too, and may take 60 MB.

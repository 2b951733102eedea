# A bank's own work in a round

Apart from the sparsifier, nine banks spent 28 warm CPU-seconds on a round of the stand-in, and allocated
15.5 GB. On many machines a bank's gateway did much of it alone, which no number of workers could shorten.

All CPU figures are from a sampling profiler in one process, on a machine that other work kept at a load of 20
to 90. The same code varied by a third between runs, so only the large differences mean anything. Bytes and
halos are exact.

| Nine banks, second round | CPU-seconds at 68dc676 | Now | What changed |
|---|--:|--:|---|
| Sorting edges into rows | 6.1 | 2.3 | A radix sort in cache, for an insertion sort of each row |
| Earlier labels and the label table | 5.8 | 1.7 | Two tables are merged in hash order, for a scan of a bucket for each name |
| Decoding shards | 4.9 | 1.5 | A tournament of minima for a heap, varints without branches, and no second reading for rings |
| Label propagation | 3.6 | 1.8 | Votes are read in batches, and a clear majority needs no table |
| Coding pages | 2.3 | 1.4 | A counting sort by row |
| All of a bank's own work | 28 | 13 | |

A last run, on a quieter machine and with the numbering in parallel, gave 10 in all, and 8.0 GB.

The first three were mostly mispredicted branches. I first took label propagation for the same, but 300 ns a voter
was too much for that: a phase visits a random part of the rows, and waited for each.

## What was not worth keeping between rounds

The plan was to cache things: a hash for each account, last night's blocks, the order of the label table, a
fully merged ledger. None was built. Each needs a format on disk or is lost on a restart, and each of the steps
turned out cheap once it stopped copying and comparing.

- **A stored 64-bit hash of each name** would save part of 0.9 CPU-seconds, and make two names with one hash
  the same account to the digests. Hashing in place, in dictionary order, was enough. It took SipHash in our own
  code, tested against Bouncy Castle's.
- **Last night's blocks** would do nothing for a first round, and make the sample depend on history.
- **Merging the ledger when idle** could save at most the 0.9 s spent in the tournament, and a busy bank is never idle.

## Sweeps and phases

Each phase is a superstep. "Inside" counts the entries of the first bank's 10.4 million that lie within a block.

| Sweeps | Phases | Blocks | Inside, millions | Bytes a vertex, 500,000 accounts |
|--:|--:|--:|--:|--:|
| 2 | 4 | 350 | 6.48 | 14.18 |
| 2 | 8 | 269 | 6.82 | |
| 3 | 2 | 251 | 7.20 | 13.89 |
| **3** | **3** | 220 | 7.29 | |
| 3 | 4 (before) | 216 | 7.29 | 13.87 |
| 4 | 2 | 206 | 7.36 | |

A sweep cannot go, but a phase can. The variants were edits of two constants and were not committed.

## The gateway

Numbering needed names only for their hashes. The gateway now sends each worker one number for each account,
while the workers read their shards, and they find the blocks' sizes, sort and balance among themselves. A
sample sort would need splitters. Here the runs' sizes are known and hashes are even, so every account computes
its own sorter.

Alignment and the label table stayed at the gateway, by arithmetic. A byte between these machines costs 20 ns.
Sending an account's name and those of 1.3 ghosts out, and a line of the table back, is 47 bytes or 940 ns. All
that the gateway does for an account, coding included, now costs about 1,250 ns, and the part that would move is
about half. Most of it also runs while others compute: alignment beside the resistances, and the table's order
beside the hub's solve.

Rank 0 of 19 for the stand-in's first bank (364,000 accounts), replayed alone on one thread from recorded messages.
It leaves out the network and the serving of shards. Live heap was sampled by a full collection every few milliseconds.

| | 68dc676 | 87cbcd3 |
|---|--:|--:|
| CPU seconds, least of six | 0.90 | 0.46 |
| Sent to workers, MB | 69 | 25 |
| Allocated, MB | 532 | 260 |
| Peak live heap above the idle node's, MB | 53 | 27 |

So the round's part of the heap halved, to about 75 bytes an account, where the aim was a small fraction. The
dictionary is now the larger part of a gateway. What is left is a seat for each vertex, the peers' lists, and the
names in the table's order. Streaming the table to disk would remove the last.

The table goes to the file store in pieces, which ended its limit of 2 GiB. One of 2.4 GB was written, opened and read back.

## Ghosts beside their payers

Ghosts were numbered after all own accounts, so every boundary edge crossed ranks, and five of 18 workers held
ghosts and few edges. Now each block is followed by the ghosts that it pays. For the same bank on 19 ranks:

| | Ghosts last (37f1f7a) | Beside their payers (101b298) |
|---|--:|--:|
| All halos | 2.05 M | 1.37 M |
| Largest halo | 174,000 | 92,000 |
| Most entries on a rank | 742,000 | 603,000 |

The price is that a vertex's id no longer says whose it is, so each slot has a byte for that. Edges on their way to
their rows now go as gaps, which are short in this order: 2.7 MB a worker, where 12 bytes an edge were about 4.3.

## The last trips

A bank's labels are final one trip before its sums are. Rings were scored and the table was encoded after the sums,
in 40 ms, and now are during that trip. Storing the table there too was built and taken out before it was committed. The
file store deletes a file that the log has not named within a minute, and a slow peer could hold a bank for longer.

The directed pairs are now kept for the whole round, at 8 bytes each. Before, ring scoring fetched nearly every shard
again to learn the directions of a few thousand pairs.

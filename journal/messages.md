# The order of a round's messages

A one-way trip on the slowest link takes 125 ms, and the whole round should take 6 or 7 s. The data path
has seven trips ([the messages](#the-messages-of-a-round)). The choices below were made by counting trips, and
the losing orders were not built.

| Choice | Instead of | Effect |
|---|---|---|
| Alignment runs beside the resistances | Aligning first, and numbering the share by pseudonym | Hides one trip, or several without mirrors |
| The hub sends ghosts' labels | Each bank passing them to its payers | One trip fewer for the same bytes. The hub already knows the lists. |
| Refinement has no exchange inside it | An exchange after each half-sweep | One trip instead of about six. Ghosts' labels are stale while a bank refines. |
| An upload within its own share of the traffic bound goes at once | Always asking the hub first | Two trips fewer. Such uploads cannot pass the bound together, as n log n is superadditive. |
| Label changes also go to the hub | Banks summing their own kept edges | No trip, and 0.02 bytes a vertex for all changes. The check of each cut then tests the graph that the hub really decoded. |

The index of an upload holds its parts' hashes, so nothing leaves until all is coded. Streaming parts with
the hash last would overlap coding with sending, but coding takes under a tenth of a second, and then a part
could not be checked when it arrives.

## Keeping work between attempts

A kept result is spread over ranks, and the danger is to combine parts of two computations. Comparing inputs
is not enough: a node can miss an attempt and come back to its old rank. So each computation draws a tag, and
a result is reused only if every rank holds its own part under one tag.

A bank's classes and upload are kept whole at its gateway, keyed by their inputs alone. Otherwise a lost worker
could change the sample, since sums over another team round differently, and the hub would have to solve again.
Resistances are dropped after the upload, to free their memory. They are needed again only if a peer loses its
gateway and then sends other classes.

## The first round was three times the second

In one process, the stand-in took 445 CPU-seconds the first time and 178 the second. I first blamed page faults,
but huge pages and a fixed heap changed nothing (452 before). The cost is in code that is still being profiled.
It grows with the number of threads, which fits their fighting over its counters.

CPU-seconds for a first round on 500,000 accounts, in one process on a busy machine. A second round took 24.

| Remedy | Round | Before it |
|---|--:|--:|
| None | 154 | |
| `-Xbatch` | 104 | |
| No tiered compilation | 76 | |
| Lower compile thresholds | 89 | |
| 4 threads | 71 | |
| **A rehearsal on one thread** | **29** | 20 |

Then on a quiet 32-core machine, with ten node processes, shaped links and the stand-in, at 9bc4afe. One run each;
seconds, then CPU-seconds of all nodes.

| | First round | Second | Third |
|---|---|---|---|
| No rehearsal | 28.5, 766 | 9.7, 217 | 8.9, 193 |
| No rehearsal, lower thresholds | 24.7, 663 | 9.3, 205 | 7.6, 155 |
| No rehearsal, 12 threads a node | 21.3, 480 | 9.6, 192 | 9.0, 175 |
| Rehearsal | 11.0, 258 | 8.8, 192 | 8.5, 181 |
| **Rehearsal, lower thresholds** | 10.5, 239 | 8.2, 170 | 7.9, 166 |
| Rehearsal, 12 threads a node | 10.6, 216 | 8.7, 166 | 8.0, 152 |

The rehearsal is work moved out of the round: about 13 CPU-seconds a node, or 125 in all, to save about 500. It
matters only for a node's first round, and not at all for one that takes minutes. Its made-up graph must take the
branches that real ones take. A second real round showed this: matching cluster ids, which the rehearsal then
skipped, was a sixth of the hub's time.

Two of my own loops had the same trouble when warm. Coding a page of edges was one long method, called 12 times a
bank, and took 4.7 CPU-seconds against 1.0 for decoding. Split into a method for each row, it takes 1.1.

## Where it stands

The same set-up at 02cc1d7, one run each. Seconds, then CPU-seconds of all nodes.

| Options | First round | Second | Peak memory |
|---|---|---|---|
| As shipped | 9.4, 198 | 8.2, 169 | 12.7 GiB |
| As shipped, on a host that was short of CPU | 10.1, 205 | 9.2, 190 | 13.3 |
| 16 threads a node | 8.9, 171 | 8.0, 154 | 12.7 |
| Still lower compile thresholds | 8.9, 182 | 8.0, 160 | 12.5 |
| No speculation on untaken branches | 9.5, 189 | 8.9, 178 | 12.8 |
| A 1 GiB heap from the start, touched in advance | 8.5, 176 | 7.1, 142 | 16.3 |

Only the last gain is larger than the spread between runs, and it passes the 16 GiB limit, so none was kept.
A bank's collector shrinks the heap and grows it again several times in a round, which is the likely cause.
A floor between the two settings is untried.

In the second shipped round, banks took 4.3 s until their uploads, the merge 0.5, the solve 1.7, labels 0.2,
refinement 0.6 and publication 0.8.

## Time on the links, as of release 0.2.0

With the hub 125 ms from the farthest banks and 40 ms from the nearest:

| Wait | ms | Hidden behind |
|---|--:|---|
| News of the round | 125 | The nearer banks' work, if they share the cores |
| Alignment | 0 | Resistances, if the mirrors are whole |
| Classes | 40 | Sampling the inner edges |
| Upload | 125, and its size | Its size, behind the measurement |
| Labels | 125 | |
| Changes | 40 | Rings and the label table |
| Sums | 125 | |
| Commit | 125 | |
| The banks' word that they serve | 125 | The clustering is already readable, but `seconds.total` includes it |

A trip between banks adds only 40 ms, since the far banks hear from the near ones, which began earlier. No step waits
for a heartbeat or a tick.

## The messages of a round

| From → to | Content, in order |
|---|---|
| Bank → bank | Digests of the accounts that the sender pays there. If its mirrors differ, the receiver asks for hashes, then for missing ids. |
| Bank ↔ bank | Two coarse numbers for each, to [sample the edges between banks](../docs/sparsifier.md#edges-between-banks) |
| Bank → hub | The sample, any repair as a patch, its measured error, and each pseudonym's last cluster |
| Hub → bank | Each pseudonym's cluster, the clusters' rounded totals, and the proposed rings |
| Bank ↔ bank | The cluster of each account that the receiver pays |
| Bank → hub | The accounts that it moved, and its rounded sums for each cluster and ring |
| Hub → bank | The tables of clusters and leads |

`org.crosscut.protocol.wire` lists them all, and [privacy](../docs/privacy.md) says what they reveal.

# A cheaper build, and blocks that outlast a round

**Kept blocks have since become the [layout](standing-graph.md).**

**The problem.** On 44 one-core workers a full-size bank's `build` took 56 s in a first round and 34 s in a warm one. A worker sent 450 MB,
and there a megabyte costs about 25 ms of its only core. One worker's warm timeline:

| Step | Seconds |
|---|--:|
| Reading shards and names, and hashing | 5.9 |
| Linking the rows as read, and degrees | 5.1 |
| Finding blocks | 10.3 |
| Numbering | 3.3 |
| Routing and sorting the pairs | 10.2 |

Shards divide payers by id, so nearly every payee is on another rank: 12 million for a worker's 14.7 million pairs. Each value that
the search for blocks refreshes is sent that often.

## What each change gains

MB sent by a mean worker, from 44 ranks in one process on a bank of a tenth of the size, scaled to 14.7 million pairs.

| | Before | First round | Later round | By |
|---|--:|--:|--:|---|
| Linking | 26.5 | 8.8 | 8.8 | A halo in global order, sent as gaps |
| Degrees | 9.0 | 3.4 | 3.4 | Outliers follow whole, so a processor widens nothing |
| Finding blocks | 118.2 | 113.2 | 17.8 | Kept blocks |
| Numbering | 57.4 | 57.5 | 57.4 | |
| Routing and the share's halo | 145.1 | 143.8 | 143.4 | |
| **All** | **356** | **327** | **231** | |
| Exchanges | 20 | 20 | 13 | |

CPU time was 10.0 s before and 4.7 s with kept blocks. The machine's load moved between 40 and 240 meanwhile, and the first round's
code measured 10.5 and 13.2 s, so no gain in CPU is shown for it. Names and mirrors are now also fetched while the rows are linked, and the pairs as
read are freed after the build, which is 8 bytes a pair for the rest of the round.

## Kept blocks

A team stores each account's block with the clustering, in 1.1 bytes a name. The next round sends those small numbers once, and measures on a sample
how many pairs they still hold. If that is 95% of what they held when found, new payers vote once and the search is skipped. On the same
graph 20.9% of pairs then crossed ranks, against 21.2%. On a small graph with other pairs and 1.5% new accounts, over 97% of old and of new accounts were in their community's block.

| Option | Verdict |
|---|---|
| Keep them in the workers' memory | A spare would lack them, and could not replay a rank |
| Use the last clusters as blocks | They are stored by name, so reading them costs two shuffles, half of the gain. With a small k they are useless. |
| Let a third of the accounts vote each night | Labels would merge and never split, with nothing to say when they had gone bad |
| Seek new blocks while the hub solves | Always fresh, but all shards are read and linked again, and a quick hub would wait for it |
| **Check them, and seek anew when they fail or after seven rounds** | Chosen. A changed graph costs one refresh more than a first round, and never gets bad blocks. |

## Not built

**Pairs that stay on the workers and follow the log.** Only that would remove the reading and most of the routing, which are now most of the
stage. It needs a partner for each worker, a stream of new segments, and a replay that starts from them. By arithmetic the build is now
about 22 s in a warm later round, so the aim of 15 s is missed.

**Weights as cents** would save 30 MB of the routing, under a second, and nothing for `log` weights.

The stored shards now stay on the workers, amounts go as hundredths, and ghosts keep their blocks: see [the start of a round](start-of-a-round.md).

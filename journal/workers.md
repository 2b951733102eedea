# What lives on a voter, and what on workers

Workers have since come to hold account ids and rank 0, and to be replaced singly: see [teams](teams.md).

## The problem

At full size a bank has 44 million accounts and 670 million pairs, and the merged sparsifier has
400 million vertices. No small machine holds either graph. The first plan had workers keep a
vertex partition current from the log, so that a round would not replay history.

## Options, compared by arithmetic

**Workers follow the log.** Each needs its own copy of the log's stream or a router in front of
it, a dictionary for nearly every payee in the bank, and a way to rebuild after a death, which is
a second, rarely used path that reads summed segments from a voter. Every change in the number of
workers moves data.

**Workers hold nothing between rounds.** The voters already keep the pairs summed, in 256 shards.
A round begins by reading them: at about 10 bytes a pair, 6.7 GB from three voters, or 18 s at
1 Gbit/s each, against a target of 15 minutes. The rebuild path is then the only path, and runs
every night.

The second was built. Its rule is that **what follows vertices may live on a bank's voters, and
what follows edges is partitioned**. Workers see only integers, never an account id. The price is
that a bank's three voters need memory for its dictionary, and are larger than its workers.

## One primitive

The bulk-synchronous layer has one operation, an all-to-all exchange of byte arrays. Reductions,
halos and shuffles are built on it, so a test team of threads and a team of sockets differ in one
method. Reductions add in rank order, and loops cut their chunks by a fixed grain, never by the
number of threads. That is why a round gives the same labels on 2 cores as on 32.

A team takes only as many workers as the graph can keep busy.
The all-to-all makes a superstep's fixed cost grow with the team, so a small graph on a hundred
workers would be slower than on ten.

## Which voters compute

At first every voter did, with the leader as rank 0. That cost twice. With three voters a site on one machine, thirty JVMs compiled a
round, kept a heap for it and exchanged halos: 39 GiB and 13.9 s, against 13.8 and 6.3 with one. And on any hardware the leader's
collector paused for the round while its clients waited.

| Option | Verdict |
|---|---|
| The leader alone computes for its machine | Saves the memory, but leaves it all the pauses. Not built. |
| A second process on each voter, only for rounds | Ten more JVMs of 250 MB, which would need the ledger's dictionary too. Not built. |
| **A follower is rank 0, and borrows the leader's gateway** | Chosen. It has the ledger, the secret and the last labels already, so only the courier is relayed. A majority does not need it, so its pauses delay no acknowledgment. |

The price is that reads sent to that follower still wait for its pauses. Clients that care should read from the leader, as ours do.

A second price comes after a fault. The voter that takes over has compiled nothing, and until `d84d5de` it rehearsed beside the retry. On a machine at load 180,
two rounds that lost the hub's computing follower took 17 and 28 s against a target of 10.4. In a sweep at load 90, one of 18 missed its target,
with 8.7 s against 8.3. Neither was repeated on a quiet machine, or since.

The leader tells one follower to prepare, and later leaders prefer one that has. My first version let two prepare at the start,
when a second answered before the first had confirmed: 2 GiB for nothing at the hub. `ReadsTest` then suggested a worse
failure, a follower with a broken disk that would be picked for every attempt. One that fails by its own fault is now left out for
the rest of the round.

### On separate machines

I expected the tails to be an artefact of thirty JVMs on one machine. They were worse on thirty machines of two cores each, where
the busiest leader paused for up to 124 ms. One cluster with the stand-in and no added delay, in alternating phases of 20 s, on a
build with a switch that was not kept. Five banks' compute threads had a longer time slice
throughout, and the first phase's tails were lost.

| A bank's team | Acknowledgment, p99 and p99.9, ms | Look-up | Rounds, s |
|---|--:|--:|--:|
| **The two followers** | 14.0, 23 | 5.6, 14 | 13.0, 10.5 |
| All three | 45.6, 125 | 25.3, 101 | 10.9, 10.2 |
| **The two followers** | 16.1, 38 | 6.7, 31 | 11.8, 11.1 |

So a bank's leader stands aside there too. Two of three voters must be able to run a round anyway, and when a follower is missing the
leader takes its place. That does not hold for a graph that fills its machines: 33 million accounts on four a bank reach 3.1 of 4 GiB.
So the leader also computes once the graph could use three times the site's nodes. The hub's leader has no such clients, and always does.

### Memory with thirty nodes on one machine

The stand-in, one run each, on a busy machine:

| | Peak GiB |
|---|--:|
| Every voter computes | 39 |
| One a machine, and heaps that begin at 128 MB | 30.0 |
| That, with one prepared at the hub, 170 MB heaps, and freed native memory returned | 26.1 |

The aim of 16 GiB is out of this design's reach. The ten that compute held 14.6 GiB of the last row. A hub's idle voter holds 0.3 to 0.4 GiB, and a
bank's 0.5 to 0.7, although only 44 MB of its heap is live: the rest is the JVM, mapped segments, and the room that a bulk load needed. Letting those
heaps shrink would not lower a peak that comes right after the load, and was not tried.

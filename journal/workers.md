# What lives on a voter, and what on workers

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

A team takes only as many workers as the graph can keep busy, and never fewer than the voters.
The all-to-all makes a superstep's fixed cost grow with the team, so a small graph on a hundred
workers would be slower than on ten.

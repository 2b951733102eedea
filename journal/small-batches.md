# The cost of a small batch

**Problem.** At full size the banks' nodes used 2,180 of a round's 7,800 CPU seconds. A bank takes 60 batches a second of 110 rows, and each cost its leader 4.5 ms and a follower 1.7.
Only 93% of ten-second spans had an acknowledgment p99 under 25 ms. The aims were a third of the CPU, and 99%. **Both are missed.**

## Hand-offs

A batch woke a thread 40 times at the leader, and 12 at a follower.

- Each commit took a second call to each follower. In a stream, the leader now announces commits once a heartbeat, inside a call that it makes anyway. Followers then apply six entries together, at under half the cost.
  Control entries, read barriers, a lone entry and every 256 kB are still announced at once.
- The appending thread writes a small call itself, and the connection's reader takes the reply's turn. A follower's serving thread syncs the log, and the reader that commits an entry applies it.
- Each call woke the JDK's timer twice. A timer that always has an earlier task sleeps on.
- A pattern was compiled for each batch at each voter, and each header was worked out anew.

**I expected that to give the third, and it gave about a fifth off.** The profile was flat, and even trivial methods were dear. Between two batches the caches go cold, so a batch seems to cost by the amount of code that it touches.

## The compiler

By [the nodes' thresholds](engine.md#the-compiler), code that runs once a batch was optimized only after half an hour. With a threshold of 3,000 calls that takes a minute.
A threshold of 5,000 made a start cost 8.0 CPU seconds for 6.5, so local clusters, whose nodes start together, keep the old one.

CPU seconds in 40 s of such a feed, two or three minutes after a start. All processes shared four cores of a crowded machine, so only the rows of one run compare.

| Run | Variant | Leader | Each follower |
|---|---|--:|--:|
| 1 | Before | 13.8 | 5.6 |
| 1 | Fewer hand-offs, and no optimizing compiler | 11.7 | 4.2 |
| 2 | Fewer hand-offs | 13.0 | 4.7 |
| 2 | And all four thresholds low | 8.3 | 3.7 |
| 3, one after the other | Before | 20.0 | 9.3 |
| 3 | **Fewer hand-offs, and only the threshold of calls low** | 12.0 | 5.0 |

In the last row the compiler still took 2.6 and 1.4 of those seconds. Wake-ups fell to 21 and 8 a batch.

Not built: sending to the second follower only once a heartbeat. It would save about a seventh, but every slow sync of the first would then reach the client.

## The slow spans

The logs of the second run on 32 machines showed three things.

- The median was 8 to 15 ms, so little noise takes a span over 25.
- About every six minutes a bank stalled for 200 ms, which fits a checkpoint. That linked 1,600 files, sorted the newest rows and wrote 13 MB of accounts in use while batches waited.
  The links and the sort now come before the pause, and the write after it. With 100 million ids, the pause fell from 54 to 196 ms to 4 to 6 ms, in six tries each.
- The slowest acknowledgment around a publication takes 50 to 160 ms. That was not traced, and stays.

## On 32 machines

These rounds ran on other machines than the earlier ones. In the last two, hosts took up to 55% of some machines' CPU, so they cannot show a gain.

| Round | Seconds | CPU seconds of the banks' nodes | Spans under 25 ms |
|---|--:|--:|--:|
| Before: first after a start | 312 | | 195 of 280 |
| Before: later | 264 | 2,180 | 218 of 235 |
| First after a start; its CPU was counted for 346 s | 285 | 2,118 | 230 of 255 |
| Later, just restarted | 247 | 1,972 | 124 of 224 |
| Later | 272 | 1,367 | 110 of 234 |

**Tests.** The log's simulation mixes urgent entries with others. Also `ReplicatedLogTest`, and `LedgerTest` and the ledger's model tests, half of whose checkpoints are prepared.

# The replicated log

A bank's log is the only irreplaceable data, and a cut is one position in it. The hub uses the same
log for its rounds. [Recovery](recovery.md) has its own page. Ratis has since been replaced by [a core of our own](own-core.md), which keeps
the designs below.

All figures here come from a throwaway driver: three JVMs, a state machine that only counts, mutual
TLS on loopback, one shared virtual disk. Other work kept the 32 cores at a load of 40 to 120
throughout, so tails are pessimistic and no run was quiet.

## Ratis, but not its transport

Apache Ratis 3.3.0 elects, commits and writes segments. Reading its source before writing anything
showed that what we had to change lay between its servers:

| In Ratis | Why it matters here |
|---|---|
| A follower's match index only rises | A follower that comes back empty still counts toward a majority |
| Votes cannot be vetoed | A voter on an old disk must refuse some candidates |
| The read index skips its majority check while the commit index stands still | That is the state of a deposed leader |
| Snapshots are sent unsynced and cannot resume; in a prototype 2 GB exhausted a leader's heap | A bank's state is that large |
| Any trusted certificate may make administrative calls | Every worker holds one |

Ratis lets a program supply its own transport and appender. Ours run over the site's existing calls.
That removed a port, a second TLS setup, the administrative calls and addresses in the membership, so a
machine can move.

I expected it to save memory and threads too, and it does not. A lone voter, three starts each:

| | Ready after | Threads | Resident |
|---|---|---|---|
| Ratis with gRPC, no TLS | 1.02, 1.11, 1.16 s | 14 | 156 MB |
| Ours, TLS keys loaded and listening | 0.82, 0.87, 2.16 s | 15–16 | 184–187 MB |

The two were not raced for throughput. A prototype had 113 MB/s over gRPC.

## One batch in flight

The appender sends one batch of up to 4 MiB and waits, and whatever arrives meanwhile forms the next.
I expected to need a pipeline. With 1 MB entries, 16 at a time, twelve runs gave 81 to 153 MB/s
(median 113), through the leader or a follower, and one cold run of 100 MB gave 56. The aim was 100, so it
stayed simple. Heartbeats travel beside a slow batch; otherwise a long `fsync` would unseat the leader.

## Forwarding

At first each append on a follower was its own call. Open loop, 2 KB entries, after warm-up:

| Design | Load | 3,000 a second through a follower | The same at the leader |
|---|---|---|---|
| A call each (`0342cbd`) | 43 | p50 443 ms, p99 2,551 ms | p50 1.8 ms, p99 8.8 ms |
| A call each, at most 48 (`ae3083d`) | 111 | p50 1,494 ms, 801 of 12,000 refused | p50 8.2 ms, p99 192 ms |
| 8 calls, shared (`c7df4c0`) | 106 | p50 10.6 ms, p99 89 ms | p50 13.1 ms, p99 61 ms |

A call takes a connection, and I blamed a storm of TLS handshakes after each stall. Capping the calls
only turned delay into refusals. Letting waiting entries share a call made a follower as fast as the
leader. At 500 a second and a load of 45, p99 was 4.1 ms at the leader and 3.7 ms through a follower; at
a load of 103 it was 25 and 30 ms. The first seconds of a cold JVM had a p99 of 59 to 139 ms.

## Elections

A Ratis follower looks at the clock once a timeout, so it notices a death after one to two timeouts.
The first choice, 900–1,200 ms, seemed the longest that keeps a failover under 3 s. It forgot split
votes, which cost a third timeout: the fault test saw 3 of 127 failovers take 3.1 to 3.5 s. The timeout
is now 640–850 ms, so that three fit. With the first choice, no run changed its leader
unprovoked, even at a load of 120. Twelve failovers, half by `SIGKILL` and half by `SIGSTOP`, took 1.1 to
2.1 s from the signal to the next acknowledgment.

Before that, two of eight took 6.9 and 6.0 s, each after a paused leader had woken. Ratis steps down
holding the server's lock while it waits five seconds for the appenders, and its helper for reporting a
higher term takes that lock. Ours now reports without it.

## Checkpoints and purging

A checkpoint is a folder of immutable files with a manifest of their SHA-256s. The machine only links
files; hashing and syncing happen while entries flow again, and linked files are not hashed twice. A
lagging voter fetches the files that it lacks, then restarts Ratis inside its process. That is the path
of every recovery, so there is no separate installation to get wrong.

- Ratis never purges its open segment, which would leave a small bank with up to 8 MiB of history. I
  considered padding the log to force a roll. Telling Ratis that a snapshot was installed does it with no
  writes, if both sources of appends are locked out. After 2.5 GB of entries, each idle voter's folder
  was 56 KB.
- I first kept log for a lagging follower only up to four checkpoint intervals. The random fault test
  hung: the follower copied a checkpoint every second for 30 s, because the log after each was gone by the
  time that it had restarted. The limit is now 64 intervals, and applies only to followers that answer.
- Ratis syncs a new segment but not its folder, and likewise its vote. We sync the folder whenever it has
  changed. This is from the source; no test here cuts real power.

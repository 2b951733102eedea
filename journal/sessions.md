# Who holds a session

## The problem

Every voter kept a session to every voter of every other site, so that a new leader needed no handshake. A restart
therefore cost 27 of them. At 20,000 accounts that is 8% of a round's bound, and it did harm twice:

- Ten of 49 rounds in one fault run were refused for their bytes.
- A bank that falls silent after the commit keeps the round open for 13 s. Eight restarts in that time passed the
  bound, and nothing can refuse a committed round.

## Options

| Option | Verdict |
|---|---|
| Standbys connect only between rounds | Rounds in a row would each begin with the last one's handshakes, and a restarted voter has to learn first whether one is running. |
| A leader dials on demand | A successor at a higher-numbered site is found only by polling, or both ends must dial. |
| **Only leaders connect, and calls to standbys are left ringing** | Chosen, in 31fffd2. A standby holds the caller's TLS greeting, and answers when it leads. |

After the commit no bank needs another. So a new leader whose log has labels prepared, or a publication unfinished,
connects only to the hub until the round is retried or over. That replaces the rule that a voter reach the hub first.

## What it costs

Ten sites of three gateways in one JVM, on shaped links, once each. Bytes are the link process's, less idle heartbeats.

| | Before | After |
|---|--:|--:|
| Start-up | 2.6 MB | 0.4 MB |
| A bank's follower restarts | 182 kB | 7 kB |
| A follower of the hub restarts | 197 kB | 12 kB |
| A bank's election | 0 | 57 kB; 6 after a commit |
| The hub's election | 0 | 52 kB |
| A new bank leader is heard, at 250 ms | 0.15 s | **0.64 s** |
| A new hub leader is heard | 0.13 s | **0.46 s** |

To win some of that time back, a gateway now keeps the newest signal for a site that has no leader, and sends it on
finding one. Before, the new leader waited for the next heartbeat.

`faults --count 70 --rate 5000 --seed 870601` (in 0.4 with `--without BROKEN_ROUTE,STALL_FOLLOWERS,SLOW_DISKS,CANCEL`), once on each build, on a loaded machine. All promises held in both.

| | 52ae4b8 | 31fffd2 |
|---|---|---|
| Published, and refused for bytes | 17 and 2 | 22 and 0 |
| Median bytes of a round of two attempts | 1,110 kB | 890 kB |
| Most bytes of a published round, of 2,355 kB | 1,822 kB | 1,441 kB |

`faults --steady --count 100 --rate 5000` on 1934ece (seed 865946) kept every promise too, but **3 of its 14 rounds were
still refused for their bytes**, after 8 or 9 attempts. No run aimed restarts at the moment after a commit; `GatewayTest`
and an invariant of the simulation cover that.

A retry still repeats alignment, classes and labels, whose messages are too small to be sent as hashes at this size.
Signals are another 130 kB a round, as JSON. I left both.

# Links among many banks

**The problem.** Every pair of banks had a session of two lanes, with a thread to read and one to write each, and heartbeats. In 0.4 a node had 137 threads among nine banks and 261 among 32, and 64 banks never became ready on six cores.
Each bank also told the hub the bytes of each of its sessions, so the hub merged a list of all pairs at every step. And each handshake named every site's authority.

## Options

Only the last was built. The others' bytes are arithmetic.

| Option | Verdict |
|---|---|
| Sessions on demand | A handshake is over 2 KB, so 255 of them are four times a bank's 128 KiB. They must be made between rounds, and kept. |
| Small pairs' messages through the hub, encrypted end to end | One socket a bank, but each byte crosses twice and each message needs its own tag, where TLS adds 22 bytes once. It is also a key exchange of our own, and shows the hub each pair's volume. |
| **Silent sessions of one lane, on virtual threads** | A peer costs a socket and its buffers, and no thread or heartbeat. |

It applies above 16 banks. Fewer keep platform threads and all heartbeats: nothing preempts a virtual thread, and they notice a broken link between two banks in 6 s.

## Who watches a link

The hub hears every bank, and each bank pings its two neighbours in the list. They carry the currency, and are the witnesses by which a leader tells its own broken route from a lost hub. Any other link counts as working while its session is open.
It must answer one ping when that reopens, or when all sites wait for each other, so a round that is stuck on it is still refused with the true cause. Probing links in turn was dropped, since the kernel's keep-alive already does that.

A bank in a crowd reports only its total and its sessions with the hubs. The commit, whose manifest grows with the banks, goes once in 5 s instead of with each heartbeat.

## Figures

30,000 accounts and 300,000 transfers, banks of Zipf sizes that customers choose freely, one node a site, `--small --wan`, on eight cores of a busy machine. The round is a later one. The stages of the round were being replaced meanwhile, and the changes above were not measured apart.

| Banks | Start, s | Threads of a small bank's node, after rounds | The hub's | Its idle share of a core | Round, s | MB, and share of the bound |
|--:|--:|--:|--:|--:|--:|---|
| 20 | 18 | 112 | 179 | 3.4% | 6.5 | 1.48, 34% |
| 48 | 69 | 113 | 294 | 3.4% | 23 | 3.67, 45% |

**128 banks have not run as processes.** Two tries failed at the start. In the first, each bank called every other that was not yet up five times a second, and the link process ran out of its 20,000 files; settled, it needs 17,000.
A bank's failed calls now wait the longer the more there are. In the second, on eight cores that other work shared, the link process still ran out of files, and after 273 s `up` had checked 31 nodes.
It then ended on a 500, from a lazy field in Javalin that is not thread-safe, and that a node's first two requests had met at once. My guess for the files is calls that were given up, and that the starved process had yet to close.
The simulation of the round's control published with 256, once: that takes too long for a test.

A third try, on four cores that tests also used, had launched 61 nodes after 354 s, at 13 CPU seconds each. It also showed that a cluster claimed only its first 128 ports, and another took the hub's. Since then:

- Large clusters have larger blocks of ports, in a range of their own.
- A crowd starts as many nodes at a time as there are cores, and the called before their callers. Twenty banks so start in 40 to 46 s on four cores, at about 5 CPU seconds a node.
- The link process ends a call when the next on the same route comes, and accepts no faster than it serves. In that third try it had 3,177 files, under two for each pair.

**None of this has been tried with 128.** By a run of 20, they need about 1,100 CPU seconds for a first round, 17,000 threads and 40 GB. With `-XX:-UseG1GC -XX:+UseSerialGC -Xms24m -XX:MaxNewSize=16m` and no huge pages for nodes and engines, a bank took 220 MB in place of 300.
A small young space alone, under G1, made it worse.

**Idle CPU** does not depend on the banks, but is not almost none. It goes into some 200 wake-ups a second of 35 polling threads, at about 0.15 ms each. Slowing four of them (an only voter's log, the voter's step between rounds, the currency and the
folder's origin) took a node from 3.4% to 3.0%, and the sum over its threads in another ten seconds from 44 to 29 ms a second. The rest needs events in place of polls.

A second pass let the log's clock and chores, the served state's loop and the probes of folders rest while nothing happens. Old and new ran side by side, 25 s after a start, so much was not yet compiled. In ms a second:

| | Before | After |
|---|--:|--:|
| An only voter | 30.6 | 25.1 |
| of that, the log's chores and clock | 4.6 | 1.2 |
| of that, the served state and its files | 1.8 | 0.3 |
| The leader of three | 60.9 | 48.9 |
| A follower | 46.1 | 35.0 |

With longer rests for chores and probes, a bank among 20 took 18.6 after a minute of quiet. **That is still not almost none.** Half is heartbeats and the step that answers them, which the stale mark's 10 s rest on.
Among three voters 16 to 20 more go into their own calls, each of which passes through several threads. A leader's sync each second (1.6) is what shows a rolled-back disk.

## What is left

- Bytes still grow with the peers that a bank shares payments with. In the run of 20, each ordered pair had seven messages with about 550 bytes of TLS, frames, topics and envelopes. With 255 such peers that alone is over 128 KiB.
- The hub keeps back 128 bytes a bank for each other bank, for manifests, and has four threads for each.
- A bank's new leader shakes hands with every peer.
- On one machine a small bank's two processes take about 370 MB.

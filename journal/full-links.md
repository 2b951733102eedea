# Heartbeats on a full link

## The problem

At 1.7 Mbit/s on 30 machines, 5 of 9 rounds on the stand-in were refused with `cannot reach BANK` while the uploads
travelled. Signals have a connection of their own, and only signals counted as hearing from a site. The guess was that
the three bulk connections keep a queue full and that the fourth backs off. The local link process drops nothing, so no
test showed it.

## Reproducing it

Two gateways ran in a network namespace, with real TCP and a scratch relay on a `tun` device: 1.7 Mbit/s, a delay and a
drop-tail queue. One sent 5.4 MB, and each signalled once a second.

**The first try showed nothing.** With queues of 30 to 250 kB, the longest gap between signals in 32 uploads was 2.9 s.
So the same pair ran on eight real machines. There, 4 of 38 uploads had gaps over 5 s, the longest 9.2, and the sockets
showed why:

- The queue held only 50 ms, or about seven packets.
- The kernel's congestion control was BBR, which does not slow down for loss. The bulk lanes lost 12% of their packets.
- The control lane lost about a third, and has one packet in flight. So a loss is found only by a timeout, which
  doubles: five losses in a row are 15 s.
- Nothing was late in the other direction, and no session closed.

With an 11 kB queue and signals the size of a report, the namespace then gave a gap of 21.4 s. Cubic lost 2% and had no
gap over 1.5 s.

## Options

BBR, round trips of 80 to 250 ms, nine namespaces side by side:

| Design | Uploads | Lost | Longest gaps, s | A session's first upload, s | Later ones |
|---|--:|--:|---|---|---|
| As it was | 27 | 13% | 4.3, 5.8, **21.4** | 28.9 | 28.4 |
| One bulk lane (scratch build) | 27 | 4% | 1.7, 1.7, 1.8 | 27.7 | 27.4 |
| **Busy lanes repeat the newest signal** (31fffd2) | 36 | 13% | 3.5, 3.6, 4.5 | 28.8 | 28.8 |
| That, and one lane once the link proves slow (2d428c0) | 54 | 5% | 1.7, 1.8, 1.8 | **35.6**, at worst 49.2 | 27.7 |

One lane cannot fill 200 Mbit/s at 250 ms, where uploads of 400 million accounts would fill a queue just the same.
Falling back to one made the first upload much slower, and I removed it. The lane that remains probably keeps BBR's
estimate of a third of the link; I did not confirm that. A repeat waits behind the kernel's buffer, which held about 5 s
of data here. That is the 4.5 s.

Two designs were not built:

- **Any bytes count as hearing.** A paused node's kernel goes on sending its buffer, which may be the whole upload. The
  stale mark could then come 25 s late.
- **A window that keeps the queue short.** A queue of 50 ms overflows before its delay can be seen, and a window that
  starts small costs round trips on a fast link.

So there are two clocks. The stale mark, and the refusal of new rounds, follow signals alone, as before. A running round
is given up only when signals *and* data have been missing for 13 s. That rule alone ends the refusals, and the repeats
keep reads from turning stale.

## On real hosts

732b890, 30 one-core machines, packets of 1,500 bytes, seed 70611. All 11 rounds were published at their first attempt,
in 87, 87, 69, 60, 51, 70, 51, 56, 53, 56 and 52 s. Two of the hub's queues each served two banks. The hub's status was
read twice a second, and **1 of 1,397 readings was stale**, as an upload began. The labels' way down and back took 7 to
22 s, and I did not trace that spread.

| Then, during the uploads | Stale at the hub after | Round refused after |
|---|---|---|
| A whole bank paused | 6 s | 20 s: its kernel went on sending |
| The hub's packets to one bank lost | 7 s | 14 s |

Not tried: a bank whose links all share one slow uplink. Its upload could then starve its pings to other banks, which
carry no repeats. The round would go on, and reads might be marked stale meanwhile.

# Filling a lossy link

## The problem

All large runs had BBR, and Linux's default is CUBIC. It takes each loss for congestion, so one connection carries about
1.22 × packet / (round trip × √loss): 0.57 Mbit/s at 1% and 250 ms. A bank's 13 lanes to a hub with porters then carry a twentieth of the link.
Porters made it worse: a lane that acknowledges nothing for 5 s counts as stalled, and 35% of the bytes were sent twice.

## Options

| Design | Numbers | |
|---|---|---|
| BBR on our own sockets | The old transport under BBR got 156 Mbit/s at 1% with porters, and 122 without. | Not built. An ordinary user may choose only what the host allows, so lanes are needed anyway, and with them CUBIC comes within a quarter of that. |
| QUIC | None taken | Not built. It would be a second transport beside 0.6's, with native code and a UDP port at every site. Loss limits a QUIC connection in the same way, unless its library has BBR. |
| Always 200 lanes | By arithmetic 0.5 MB of handshakes a link | Small rounds would pass the traffic bound. |
| **Lanes added by trial** | Below | |

## The design

Either end whose backlog leaves at under 120 Mbit/s for 4 s wishes for more lanes, in the `State` packet, whose body 0.6 overlooks. The end that dialled opens them.
They stay if the rate grows by a quarter, and then more are tried, up to 320. Otherwise they go, and the next trial waits 15 s, then twice that.
There is at most one lane for 256 KiB of backlog, so handshakes cost about 1% at worst. All end with the round. A link to 0.6, or through the link process, gets none.

Extra lanes have small send buffers, since the last bytes leave at one lane's rate. Beyond 32, the first lanes and the porters take nothing, for the same reason.
Three more lanes only repeat signals, so that a failed trial cannot starve the heartbeats.

## Measured

Real gateways with TLS, all in one JVM in a network namespace, and a scratch relay on a `tun` device: 200 Mbit/s, 250 ms, a queue of 250 ms, and random loss each way.
The route set the congestion control, and `ss` confirmed it. The upload is 800 MB to a hub with four porters, timed from the first message to the last byte checked.
Other work loaded the machine. Each figure is of one run, unless it is a range.

| Loss | Control | Before, Mbit/s | After | CPU s of both ends, before and after | Connections after |
|---|---|--:|--:|---|--:|
| 0 | CUBIC | 176 | 177 | 17.3, 17.5 | as before |
| 0.1% | CUBIC | 49 (400 MB) | 136 to 169 | -, 25 | 120 to 180 |
| 1% | CUBIC | 5.8 (60 MB; about 12 until the tail) | 119 to 132 | -, 30 | 270 |
| 1%, no porters | CUBIC | | 115 to 133 | -, 30 | 250 |
| 1%, 70 MB from the hub | CUBIC | | 33 | | 140 |
| 0 | BBR | 174 | 174 | 18.3, 18.6 | as before |
| 0.1% | BBR | 176 | 178 | 18.7, 17.4 | as before |
| 1% | BBR | 156 | 157 | 17.0, 16.4 | as before |
| 1%, no porters | BBR | 122 | 154 | 15.8, 25.8 | 140 |

The lowest figures were taken while the cores were starved. At 1% the longest gap between signals, sent each second, was 1.6 s, and the slowest post took 2 s.
Reaching the full rate takes about 12 s, which is most of a short transfer.

## Wrong guesses

- **A trial costs a full link nothing.** At 1.7 Mbit/s under BBR with a queue of 50 ms, a trial of 32 lanes lost the session and sent 69% more bytes. A slow clean link looks just like a lossy one.
  A trial now leaves each lane four packets a round trip even if it gains nothing. That still left lanes that backed off for 50 s at the end of an upload of 41.
  So under 4 Mbit/s only three are tried, and only with a minute's backlog. With 20 MB, one of two runs still lost its session:
  probably a handshake had timed out at the far end after the near one had begun to send. A lane is now used only once its greeting is echoed.
  Ten runs then took 102 to 110 s and kept their sessions, against 105 and 112 s before all this.
- **A step that gains less than in proportion has too many lanes.** New lanes run at twice their lasting rate for some seconds. Trimming by that kept about 110 lanes and rested
  for a minute: 68 and 72 Mbit/s. Nothing is trimmed now, and a rest ends when the rate falls.
- **The relay was right.** It first gave the leader and the porters a queue each, and a clean link showed 254 Mbit/s. Those runs were dropped.

## Reporting

A leader keeps the mean rate of each link's backlog in the newest round. Under 100 Mbit/s, `status` notes it. It is no trouble, since rounds go on.
The timeline marks an upload that lasted over 10 s at such a rate, as the hub saw it.

## Limits

- Not run: whole rounds under loss, and nine lossy links at once. The hub's leader then takes all uploads without porters, and by arithmetic has up to 2,900 reading threads and 0.6 GB of buffers.
- On that thin link a trial held a post up for 33 and 35 s in two of the ten runs. The worst without one was 5.3 s. Posts have no heralds, and buffers that are still growing can make the link look thicker than 4 Mbit/s.
  Five of the ten had a longer rest after a failure, which did not help and was dropped.
- On a link that others use, many lanes take a larger share than one would.
- A sender cannot tell a slow link from a slow receiver, so a starved hub is reported as a slow link.

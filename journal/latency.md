# Latency during a round

The aims were a p99 of 25 ms for acknowledgments and 5 ms for look-ups, at 60,000 transfers a second with rounds running.
The largest gain came last, when the round left the leader ([workers](workers.md#which-voters-compute)); [the end of this page](#once-the-leader-only-serves) says what remained.
The round has since left the idle class, [in which it could starve](tests-in-lanes.md#a-round-starved-beside-any-busy-process).

Until that section, figures are milliseconds from `bench stream --accounts 300000 --k 200 --seconds 10`: 30 nodes and the load generator on 32 cores.
A *quiet* machine ran nothing else, though its host had other tenants. A *shared* one had other work at a lower priority.

## Old against new

Quiet, in the order run. Each cell is p99, then p99.9.

| Commit | Acknowledgment, no round | In rounds | Leader's death | Look-up, no round | In rounds | Leader's death |
|---|--:|--:|--:|--:|--:|--:|
| `68dc676` | 15.0, 25 | 664, 1,105 | 961, 1,118 | 8.5, 14 | 555, 1,091 | 360, 459 |
| `74b0820` | 12.9, 26 | 21.5, 39 | 793, 925 | 7.5, 14 | 10.8, 17 | 29, 140 |
| `68dc676` | 16.6, 25 | 387, 655 | 1,046, 1,228 | 10.2, 19 | 222, 548 | 304, 459 |
| `74b0820` | 12.5, 20 | 17.0, 28 | 897, 1,051 | 7.6, 11 | 9.8, 13 | 17, 164 |
| `68dc676` | 18.1, 32 | 385, 533 | 1,052, 1,219 | 9.6, 24 | 294, 457 | 306, 475 |
| `74b0820` | 12.0, 16 | 17.2, 24 | 967, 1,071 | 7.5, 11 | 9.3, 15 | 12, 105 |

The load generator changed too: it runs on ZGC, and has pools of connections (below). The pools probably explain the last column,
since a look-up no longer waits among hundreds of handshakes at the new leader.

## The causes

We suspected the time to reach a safepoint. The safepoint log put it at 2.3 s over 30 nodes and 14 s of rounds, against 19 s in the
pauses themselves. The heap kept shrinking to 100 MB, so a node paused four times a second. Yet Shenandoah, with hardly any pauses,
still gave 154 and 82. A timeline of slow calls showed them all at the ends of rounds, where each node called `System.gc()`.
One shared cluster on Shenandoah, switched while it ran:

| Collection after a round | Compute threads a node | Acknowledgment, p99 | Look-up, p99 |
|---|--:|--:|--:|
| No | 32 | 14.4, 14.2 | 7.6, 6.7 |
| No | 1 | 11.8 | 6.5 |
| Yes | 1 | 366 | 265 |

That call is gone. The round's threads, including the calling and aligning ones, also moved to `SCHED_IDLE`; its own share of the gain
was not measured apart. The rehearsal went there too at first. A bulk load then starved it and the first round took 10.8 s, so it moved back.

## The collector

Quiet, one run each, with three successive phases of rounds. The round is `bench round`'s, first and later, before it was made faster.
The second and third rows had all processes in one scheduling group, and the client's settings changed between phases.

| Collector | Acknowledgment, p99 | Look-up, p99 | Round, s | Peak GiB |
|---|---|---|---|--:|
| G1 as it was | | | 10.4, 8.5 | 13.6 |
| **G1 with a 640 MB floor, no class unloading, early promotion** | 17.7, 13.1, 10.4 | 9.6, 7.2, 5.6 | 10.6, 8.2 | 17.9 |
| Shenandoah, fixed at 768 MB | 16.2, 13.1, 11.3 | 10.0, 8.1, 6.5 | | |
| Shenandoah with a soft limit, collecting without rest | 128, 104, 86 | 64, 55, 45 | 14.2, 11.3 | 20.2 |

G1 stayed, with a floor of 512 MB; the peak was then 14.3 GiB. ZGC was not tried on nodes: it needs huge pages for shared memory, which are
usually off. Pauses that touched new pages averaged 10 to 21 ms, and 6 to 7 in a heap touched beforehand, so a replicated voter maps its floor ahead.

## The stand-in

Here safepoints did matter. Quiet, one run each, with timing probes built in:

| Compute threads a bank's node | Acknowledgment, p99 | Look-up, p99 | Slow safepoints | Round, s |
|---|--:|--:|---|--:|
| 32, and no limit on connections | 17,072 | 17,056 | 170 of 25 ms | 17.0, 12.2 |
| 3, on a host short of CPU, with no rehearsal and an idle compiler | 80 | 59 | 66 of 31 ms | 17.1 |
| 1 | 31.8 | 26.0 | 38 of 9 ms | 16.0 |

In the first, a stall made the generator open 3,659 connections, and it never caught up. It shook hands on one thread then, which made that
worse. Its callers now share 16 connections to a bank, and the wait for one counts as latency. On a crowded machine a bank's node now gets twice
its share of the cores, here three threads; one would leave most cores idle when one bank is large. What remains is mostly the collector:
210 pauses of 12 ms in the last run.

## What gained nothing for look-ups

Quiet, one run each, so differences of 1 ms are noise.

| Variant | No round, p99 | In rounds, p99 |
|---|--:|--:|
| Plain | 5.7 | 7.4 |
| A 0.5 ms time slice for serving threads (`893d452`) | 7.9 | 8.0 |
| That, and the optimizing compiler in `SCHED_IDLE` | 6.3 | 8.9 |
| Both, and all processes in one scheduling group | 6.1 | 7.5 |

In a small C test, the short slice cut a wake-up's p90 among other groups' idle threads from 1.85 to 0.15 ms. It did not carry over.
One scheduling group also gave 7.5 and 6.2 against 9.2 and 8.4 in an earlier pair, but slowed rounds, and nodes must outlive their terminal.

These runs had the HTTP client work on its selector's thread, which saved about 0.5 ms at the median. It was not kept, because every
handshake then blocks all other replies.

Of the look-ups over 5 ms, about a fifth overlap a pause, a fifth are slow in the handler or the audit log, and a tenth left the generator late.
Half have no cause that the probes saw. A small bank answers only 12 look-ups a second, so its code is still cold; compilers use three to five cores
throughout, and the figures fall from phase to phase.

## Once the leader only serves

A scratch build stamped each look-up at six points, from the moment it was due to the reply's arrival, and matched slow ones against the
safepoint log. On the stand-in, with no change to scheduling, 410 of 2,000 took over 5 ms during rounds:

| Where most of its time went | Look-ups |
|---|--:|
| From the generator's timer to its calling thread | 81 |
| From there until the server read the request | 121 |
| From the end of the handler to the calling thread | 185 |
| Jetty, the handler and the audit log together | 16 |
| A pause of the leader | 7 |

So the collector and the audit log, my two suspects, were 3% of it, and I did not try a concurrent collector again. The leaders reached their
safepoints in 1 ms in all. The rest is threads that wake and wait a tick of 4 ms for a core, and all but one or two of a look-up's wake-ups are the generator's.

`SCHED_IDLE` does not help them. It yields only within its own scheduling group, and each node's session is a group. But since Linux 6.12 a
thread that wakes preempts one with a longer time slice, in any group. The short slice above served only the server's threads; a long one for the
round's serves everybody. In a C test with six hand-offs among 288 idle threads, p90 fell from 11.6 to 3.3 ms.

Quiet, Linux 6.18, the stand-in, one run each in this order, in scratch builds. Runs marked * were also short of CPU on the host, so the first row overstates the gain.

| The round's threads | Acknowledgment in rounds, p99 | Look-up, no round | In rounds |
|---|--:|--:|--:|
| Idle class * | 26.4 | 7.3 | 12.8 |
| **Idle class, slice of 5 ms** | 15.9 | 6.8 | 8.6 |
| Batch class, 5 ms * | 22.2 | 7.7 | 11.9 |
| Idle class, 8 ms; compilers and collectors 4 ms | 18.9 | 7.5 | 9.0 |
| Batch class, the same | 20.4 | 7.6 | 10.5 |
| Batch class, 5 ms, kept off four cores | 19.5 | 7.2 | 10.3 |

Then on a million accounts, all with the 5 ms slice:

| Variant | Acknowledgment in rounds, p99 | Look-up, no round | In rounds |
|---|--:|--:|--:|
| None * | 18.9 | 50.6 | 9.7 |
| Serving threads 0.5 ms, compilers in the background * | 13.9 | 7.9 | 8.1 |
| The client sends on the calling thread | 14.1 | 8.0 | 7.2 |
| All processes in one scheduling group | 21.7 | 8.3 | 8.7 |
| Serving threads and the generator 0.5 ms | 32.5 | 7.4 | 13.6 |
| Short slices and background compilers on both sides, and that client | 13.1 | 7.5 | 6.7 |

None was kept. Nothing brings this machine under 5 ms even with no round and most cores free, and I did not find what holds a core then.
The leaner client gains a third of a millisecond at the median, but loses the limit on a reply that stalls, and would have changed the measuring stick.

The collector's log showed one more thing. With class unloading off, each node ran a full collection of 90 to 180 ms whenever its classes outgrew
their space, three times in all. That space now begins large enough.

### Old against new

Quiet, the stand-in, `--seconds 10`, with the same load generator, in the order run. Each cell is p99, then p99.9. The last column is how long the
machine's cores waited for its host's: the first old run was starved, and the third is the fairest. New runs' figures there include a round benchmark.

| Commit | Acknowledgment, no round | In rounds | Leader's death | Look-up, no round | In rounds | Leader's death | First round under load, s | Wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `52ae4b8` | 40.7, 75 | 87.3, 137 | 1,005, 1,115 | 18.0, 44 | 38.1, 85 | 22, 162 | 15.2 | 530 |
| `ddb6be6` | 13.3, 18 | 19.1, 27 | 1,170, 1,283 | 8.5, 33 | 8.8, 16 | 22, 130 | 9.8 | 131 |
| `52ae4b8` | 12.0, 16 | 165, 263 | 821, 963 | 6.8, 13 | 70.0, 241 | 9, 114 | 13.9 | 76 |
| `ddb6be6` | 12.4, 20 | 16.9, 24 | 848, 962 | 8.1, 20 | 9.0, 19 | 14, 101 | 7.9 | 71 |
| `52ae4b8` | 11.5, 16 | 33.2, 59 | 1,295, 1,370 | 7.1, 12 | 15.0, 49 | 19, 129 | 12.4 | 8 |
| `ddb6be6` | 11.6, 16 | 17.1, 30 | 1,201, 1,313 | 7.5, 14 | 8.0, 18 | 11, 124 | 6.9 | 31 |

With no round, look-ups are a little worse than in the two old runs that had their cores. The leaders' smaller heaps may be why; that was not traced.

## Machines of four cores

Acknowledgments took 66 to 188 ms at the 99th percentile [at full size](where-the-time-goes.md), and a divided bank computes at all three voters. I suspected the scheduler, and the receipts that 0.7 seals for each batch.
So one bank's voters each got four cores of a quiet machine, the full size's feed, and four threads that only spin. Each cell is the median of three spans of 12 s, in ms: p90, then p99.

| The spinning threads | 6ddab9b1 | 5b69c36a |
|---|--:|--:|
| None | 5, 12 | 5, 11 |
| Ordinary | 8, 15 | 8, 13 |
| Nice 5, as a round's were on fewer than eight cores | 6, 11 | 6, 12 |
| **Batch class, nice 5, a slice of 5 ms** | 5, 9 | 5, 10 |
| The same at nice 10 | 4, 8 | 4, 9 |
| Idle class | 3, 8 | 4, 8 |

**Both suspects are cleared.** Busy cores alone cost a few milliseconds, and the two builds do not differ. The long slice now applies on any number of cores. What is left at full size must be the disk, the page cache or the hosts.

# Speed

The aim was a round on the stand-in in half the time of power-method clustering, then half that of Leiden, within 16 GiB.
Today's figures and their method are in [performance](../docs/performance.md). This page has every comparison and what
each bottleneck turned out to be.

Timed runs were on a 32-core virtual machine that ran nothing else. Its host had other tenants, and was at times short of CPU.
"Waited" is the CPU seconds for which the machine's cores waited for the host during a whole run.

## Against the baseline

`bench round --nights 1`, alternately at [`baseline`](baseline.md) and `97b3593`, each run on a fresh seed. In the order
run, with seconds and then CPU seconds:

| Commit | Seed | Waited | Start, CPU | Ingest | First round | Later round | Peak GiB | Bytes a vertex | Export, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `baseline` | 835299 | 25.0 | 139 | 28.4, 341 | 16.74, 295 | 10.11, 225 | 19.9 | 15.00 | 0.7 |
| `97b3593` | 869639 | 27.9 | 136 | 17.2, 360 | 10.79, 239 | 9.44, 194 | 12.7 | 15.61 | 0.9 |
| `baseline` | 880645 | 11.5 | 131 | 18.8, 270 | 11.46, 267 | 8.61, 183 | 18.6 | 15.07 | 0.7 |
| `97b3593` | 138258 | 18.5 | 130 | 15.8, 324 | 10.08, 222 | 8.68, 173 | 12.5 | 15.61 | 0.9 |
| `baseline` | 918070 | 6.6 | 125 | 17.2, 258 | 10.91, 250 | 8.03, 173 | 20.1 | 15.03 | 0.7 |
| `97b3593` | 482292 | 0.3 | 115 | 13.8, 283 | 9.09, 201 | 8.12, 158 | 12.6 | 15.61 | 0.8 |

| Medians | `baseline` | `97b3593` | Reading |
|---|--:|--:|---|
| First round | 11.46 s | 10.08 s | Faster in every run, but by less than the baseline's own spread |
| Later round | 8.61 s | 8.68 s | No gain |
| CPU seconds, first round | 267 | 222 | Lower in every run |
| CPU seconds, ingest | 270 | 324 | **Worse** in each pair; the cause was not traced |
| CPU seconds, ingest and first round | 537 | 546 | No gain |
| Peak memory | 19.9 GiB | 12.6 GiB | The one clear gain; the baseline missed 16 GiB |
| Bytes a vertex | 15.03 | 15.61 | **Worse** by 4% |

So the round is little faster than at the baseline. The largest gain, the rehearsal, came before the tag, and ring candidates
and lasting ids have since added about 6% to a round's CPU time. The baseline's first run was the first on its machine, and
is an outlier.

## Against the peers

`d1f1457` on another such machine, alternately with the two peers. They ran on one graph of the stand-in's size, seed 8642.

| Waited | Power | Leiden | Then waited | Seed | Start, CPU | Ingest | First round | Later round | Peak GiB | Export, s |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 27.3 | 41.89 | 13.65 | 52.8 | 461504 | 131 | 16.3, 336 | 11.41, 243 | 9.82, 187 | 14.2 | 1.1 |
| 13.2 | 41.59 | 12.22 | 23.3 | 754556 | 130 | 16.5, 319 | 10.59, 231 | 8.63, 173 | 13.7 | 0.8 |
| 11.3 | 42.62 | 12.63 | 3.5 | 690118 | 129 | 15.8, 321 | 10.18, 225 | 8.42, 171 | 13.1 | 0.9 |

A first round takes 0.25 of power's time and 0.84 of Leiden's, so the first aim is met and the second missed.

These rounds are 0.5 s slower than those of `97b3593` at the median, and hold 1.1 GiB more. The ranges of time overlap, but those
of memory do not. The two commits were not alternated, so we cannot say whether the code or the machine is the cause.

A tenth of the size, once: ingest 3.1 s and 62 CPU-seconds, round 8.48 s and 228, 6.0 GiB, 14.44 bytes a vertex. That is as much CPU
as ten times the graph. Banks start to rehearse only once they hold data, and a 3 s load probably gives them no time to finish.

The peers had run once before, on a shared machine in other use: power 49.8 s, Leiden 13.5 s. An attempt to time them beside the
baseline gave nothing, since reading the CSV files and running both passed the 280 s that we allowed. So the graph above was built
straight from the generator's arrays, with its vertices in the order that the files would give.

A `--verify` run of `d1f1457` passed its first eight checks and was stopped at our limit of 130 s, before those of ε and Quality.
One on a shared machine, seed 852487, passed all eleven: round 9.68 s and 181 CPU-seconds, 16.6 GiB with the audit, 5.39 edges a vertex,
and mean conductance 0.1748 against the centralized run's 0.1776.

## Bottlenecks, in the order found

**1. The cold compiler.** A first round took 28.5 s and 766 CPU-seconds, and a third 8.9 s. We blamed page faults, wrongly.
The cost was in code still being profiled, and grew with the number of threads. Nodes now rehearse a small round on one
thread, which gave 11.0 s and 258. The rehearsal itself costs about 125 CPU-seconds before the round, so it is moved work
as well as saved work. [Messages](messages.md#the-first-round-was-three-times-the-second) has the five remedies raced.

**2. Measuring the sample.** A warm round in one process took 178 CPU-seconds at first:

| Work | CPU seconds |
|---|--:|
| Measuring the sample's error | 37.5 |
| Vector kernels | 20 |
| The scan for weak cuts | 8.7 |
| The rest of the sparsifier | 23 |
| The round's own steps and encoding | 18 |
| Building and contracting graphs | 17 |
| Reading the ledger and writing labels | 14 |
| Refinement | 10.7 |
| Naming ghosts | 10 |
| The multilevel solver | 8.4 |

The sparsifier was half of it and the solver a twentieth. After the changes in [the sparsifier](sparsifier.md), [ghosts](ghosts.md)
and [the ledger](ledger.md), the same round takes 97. Ten separate JVMs still take about 170.

**3. Memory.** The collector had grown young space that no round needed. [Smaller young space](node-jvm.md#memory) took the peak from
19.7 to 12.5 GiB, and the parallel collector lost at 26.8.

**4. JVM settings.** Lower compile thresholds gave about 0.6 s and were kept. Then, at `02cc1d7`, against 9.4 s for the first round
and 8.2 for the second, one run each:

| Option | First, second | Verdict |
|---|---|---|
| 16 threads a node | 8.9, 8.0 | Inside the spread |
| Still lower thresholds | 8.9, 8.0 | Inside the spread |
| No speculation on untaken branches | 9.5, 8.9 | No gain |
| A 1 GiB heap, touched in advance | 8.5, 7.1 | A gain, but 16.3 GiB |

**5. What is left.** Banks take 4.3 to 6.1 s until their uploads, with about 29 of 32 cores busy: nine banks share one machine
here. The hub takes about 2.3 s. Trips over the slowest link take most of the remaining 2 s. [Grouping](groups.md) cut the hub's CPU from
19 to 5 seconds, but the whole round's only from 97 to 90. Untried: a heap floor between the two settings above, and
storing labels with the sums, which would save one round trip of 0.25 s.

## Acknowledgments during a round

`bench stream --accounts 300000 --k 200 --seconds 10` at `94cef8c`, while the host was short of CPU. Compute threads at the lowest
priority were raced alternately against normal priority. Acknowledgments' p99 during rounds, in milliseconds:

| Priority | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Normal | 3,443 | 218 | 2,775 |
| **Lowest** | 237 | 311 | 163 |

Normal priority won one pair and stalled for seconds in two, so the lowest stayed. It is still about ten times the target of 25 ms.
The rest of the three runs that were kept:

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Acknowledgment with no round, p99 and p99.9 | 22.8, 39.6 | 44.0, 68.5 | 22.1, 32.8 |
| During rounds, p99.9 | 305 | 428 | 252 |
| Across a leader's death, p99 and p99.9 | 876, 1,029 | 1,608, 1,786 | 872, 1,040 |
| Look-up with no round, p99 | 12.5 | 19.4 | 11.0 |
| Look-up during rounds, p99 | 123 | 171 | 81 |

One later run at `f3838ff`, on a shared machine, gave 141 ms for acknowledgments and 63 for look-ups during rounds.
It was not alternated with the older commit, so it shows no gain.

## Bulk load

One run on the host that was short of CPU gave 514,000 transfers a second. Four on a shared machine at low load gave 0.97 to 1.21 million.
Two changes to the client gained nothing; [loading files](loading-files.md#where-a-bulk-loads-time-goes) has them.

## The second pass

Everything above is the first release, `68dc676`. Its round took 10.6 s, and we had put the rest down to nine banks sharing one machine.
That was half wrong: 3.5 s of it was [page faults](node-jvm.md#page-faults), and the banks' arithmetic could be halved.

| Bottleneck, in the order removed | Before | After | Where |
|---|---|---|---|
| Touching fresh heap | 3.5 s of a first round | Mostly ahead of it | [The JVM](node-jvm.md#page-faults) |
| The sparsifier | 33 CPU-s | 14.5 | [Its cost](sparsifier-cost.md) |
| The rest of a bank's work | 28 CPU-s | 10 to 13 | [A bank's round](bank-round.md) |
| The hub's solver, warm | 1.2 s | 0.7 s | [Its cost](solver-cost.md) |
| Publication | Five trips | Three | [Round control](round-control.md) |
| Merging and coding labels, warm | 0.27 s | 0.12 s | [The merge](merge.md) |

`bench round --nights 1`, alternately on a fresh machine, in the order run. Seconds, then CPU seconds.

| Commit | Seed | Waited | Start, CPU | Ingest | First round | Later round | Peak GiB | Bytes a vertex |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `baseline` | 869112 | 18.0 | 149 | 28.7, 329 | 16.04, 283 | 8.39, 180 | 20.5 | 15.04 |
| `307bcd3` | 629842 | 16.1 | 264 | 10.2, 202 | 6.27, 127 | 5.56, 111 | 13.9 | 15.58 |
| `baseline` | 559142 | 12.1 | 127 | 17.1, 263 | 10.62, 243 | 9.14, 204 | 19.7 | 15.00 |
| `307bcd3` | 634243 | 5.1 | 262 | 9.9, 200 | 6.66, 133 | 5.12, 104 | 13.9 | 15.57 |
| `baseline` | 406187 | 5.8 | 128 | 17.2, 262 | 10.23, 238 | 8.74, 191 | 19.3 | 15.02 |
| `307bcd3` | 18256 | 0.7 | 231 | 9.1, 204 | 6.10, 125 | 4.94, 101 | 13.8 | 15.57 |

The round takes 0.59 of the baseline's time. Ingest and round together fell from 506 CPU-seconds to 329, but the start doubled, because
banks now rehearse there and not during the load. With the start, the fall is only from 633 to 593. Bytes are still 4% above the baseline's.

Halfway, `bbd253a` took 6.09, 6.41 and 6.52 s against the release's 12.16, 10.01 and 9.31. So on that kind of machine the second half
of the changes shows no gain outside the spread; the two were not alternated.

Other sizes and shapes against the release, alternately, three runs each:

| | First round, release | Now | Later round, release | Now | Peak GiB, release | Now |
|---|---|---|---|---|--:|--:|
| 100,000 accounts (`1ba31b1`) | 4.91, 4.54, 4.53 | 2.28, 2.11, 2.60 | 2.47, 2.35, 2.33 | 1.78, 1.73, 1.73 | 4.2 | **7.9** |
| 333,333 (`1ba31b1`) | 8.05, 8.38, 8.16 | 2.75, 2.64, 2.73 | 2.71, 2.65, 2.70 | 2.21, 2.09, 2.25 | 5.7 | **8.6** |
| The stand-in, three nodes a site (`578c61d`) | 22.6, 19.1, 19.8 | 12.3, 13.9, 14.0 | 16.8, 17.1, 17.9 | 7.8, 7.3, 7.0 | 27.4 | **39.3** |

Memory got worse in all three: heaps now have a floor and never shrink. With thirty JVMs that costs 12 GiB, and we have not tried to win it back.

### The peers again

On another machine, with nothing else running, alternately. Leiden is much faster here than the 12 to 14 s that we had measured before.

| Seed | Start, CPU | Ingest | First round | Later round | Peak GiB | Power | Leiden |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 814979 | 181 | 6.4, 137 | 4.86, 100 | 3.57, 79 | 13.7 | 28.06 | 8.67 |
| 933219 | 184 | 6.1, 130 | 4.64, 101 | 3.61, 76 | 13.8 | 23.81 | 7.51 |
| 787752 | 191 | 6.2, 132 | 5.20, 106 | 3.92, 83 | 14.4 | 22.26 | 7.49 |

A first round takes 0.20 of power's time and 0.65 of Leiden's, and a later one 0.48 of Leiden's. So **half of Leiden is still missed** by the
first. About 1.3 s of a round is link latency, which the peers do not pay.

Two of those first rounds stalled for 0.3 s early in the solver, probably as the hub's heap grew. `578c61d` maps more ahead, and two runs then took
4.62 and 4.40 s, in 14.4 and 14.1 GiB. They were not alternated, so the performance page keeps the figures above.

## The third pass

The gap to half of Leiden was a first round's cold code, so that came first. The rest is CPU time taken from both halves.

| Bottleneck | Before | After | Where |
|---|---|---|---|
| Deoptimizations and late compiling in a first round | 1.1 s more than a later round | 0.4 s more | [The compiler](compiler.md) |
| Building and sparsifying a share, one thread | 4.2 s | 3.2 s | [Strips](strips.md) |
| The hub's solver | 1.04 s | 0.76 s | [Its cost](solver-cost.md) |
| The merge | 0.34 s | 0.18 s, but no gain in the round outside the spread | [The merge](merge.md) |
| Three nodes a site on one machine | 13.9 s, 39 GiB | 6.0 s, 26 GiB | [Latency](latency.md) |

`bench round --nights 1`, alternately on a fresh machine, in the order run. Seconds, then CPU seconds.

| Commit | Seed | Waited | Start, CPU | Ingest | First round | Later round | Peak GiB | Bytes a vertex |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `baseline` | 659919 | 36.4 | 149 | 27.0, 351 | 14.90, 284 | 9.42, 205 | 20.4 | 15.00 |
| `9ec9a34` | 286012 | 6.8 | 308 | 12.1, 271 | 4.96, 96 | 4.69, 88 | 13.2 | 15.34 |
| `baseline` | 568719 | 2.5 | 127 | 18.3, 258 | 11.74, 253 | 9.84, 212 | 20.5 | 14.98 |
| `9ec9a34` | 108034 | 0.6 | 286 | 11.1, 265 | 4.60, 90 | 4.40, 80 | 14.1 | 15.33 |
| `baseline` | 295284 | 6.2 | 123 | 17.2, 282 | 10.62, 246 | 9.84, 220 | 21.0 | 15.03 |
| `9ec9a34` | 879961 | 12.5 | 299 | 11.9, 292 | 4.93, 97 | 4.46, 84 | 14.2 | 15.31 |

The round takes 0.42 of the baseline's time. Ingest and round together fell from 528 CPU-seconds to 367, but with the start counted there is
**no gain**: 651 against 675. All that the first round saves, a cluster pays once in compiling; a later round takes 84 against 212. Bytes are 2% above the baseline's.

Against the second pass, `52ae4b8`, alternately on another such machine:

| | First round | Later round | Start, CPU | Ingest, CPU | Round, CPU |
|---|---|---|--:|--:|--:|
| `52ae4b8` | 7.27, 6.40, 6.25 | 5.80, 5.14, 5.29 | 259 | 203 | 130 |
| `9ec9a34` | 5.53, 4.59, 4.26 | 4.96, 4.28, 4.18 | 280 | **255** | 89 |

So ingest and round together did not get cheaper in this pass; [the rehearsal](compiler.md#a-shorter-rehearsal) now ends during the load. For the same reason a first
round on 100,000 accounts took 4.32, 3.80 and 3.42 s on the slow machine, where it had taken 2.3. Through `run` on the fast machine, alternately, it did not
show: 2.34, 1.98 and 2.11 s before, and 2.28, 1.81 and 1.87 after. The whole command got **slower**, from 16.3, 16.1 and 15.7 s to 17.2, 16.8 and 16.5.

On two cores `demo` took 40.6, 41.6 and 41.7 s, and `52ae4b8` beside it 34.5 and 39.5. It had once taken 25; we did not find why.

### The peers a third time

On the fast machine, with nothing else running, alternately.

| Seed | Start, CPU | Ingest | First round | Later round | Peak GiB | Leiden | Power |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 32378 | 295 | 8.8, 216 | 3.82, 89 | 3.35, 74 | 13.9 | 11.06 | 27.48 |
| 893025 | 263 | 9.1, 235 | 3.76, 86 | 3.50, 74 | 13.8 | 11.22 | 28.71 |
| 587071 | 282 | 8.3, 204 | 4.04, 93 | 3.39, 77 | 14.2 | 11.03 | 29.88 |

A first round takes 0.13 of power's time and 0.35 of Leiden's. But both peers were slower than last time, Leiden by half, on another graph and another
day. Against its 7.5 s then, the ratio would be 0.51. So the aim is met beside today's runs, and part of the margin is not ours.

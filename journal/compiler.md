# What the compiler cost a first round

With the [rehearsal](messages.md#the-first-round-was-three-times-the-second) in place, a first round still took a second more than
a later one, and that second was the whole distance to half of Leiden's time.

## How we knew

The JVM's logs of compilation and deoptimization, cut to the first round of the stand-in, showed 40 deoptimizations in a bank and 96 at
the hub. Nearly all were branches that the rehearsal's small graph had never taken: a carry in the range coder, a row too long for the
short table, the parallel branch of every loop. Each sends a hot method back to profiled code, on all cores at once. The hub also compiled 300
methods in mid-round that had never become hot in the rehearsal.

## Options

`bench round --nights 1` on an otherwise idle machine, three runs each on fresh seeds, alternately within each table. Seconds,
with the median CPU seconds behind them.

| | First round | Later round |
|---|---|---|
| As it was | 6.73, 6.21, 6.20; 128 | 5.38, 5.09, 5.24; 106 |
| **Compile untaken branches too** | 5.45, 5.45, 5.67; 104 | 5.17, 4.97, 5.11; 99 |
| Rehearse the parallel loops as well | 5.99, 5.88, 5.78; 116 | 5.50, 5.18, 5.12; 105 |
| That, and four times the graph at the hub | 6.04, 5.63, 6.34; 122 | 5.02, 4.78, 5.06; 100 |

A better rehearsal chases branches one at a time, and the next graph has others. Not speculating removes them all. We had [tried it before](speed.md#bottlenecks-in-the-order-found) and seen nothing, in one run, while page faults
cost three times as much.

Then on top of that. All rows but the first also rehearse the parallel loops.

| | First round | Later round |
|---|---|---|
| Nothing more | 6.47, 5.30, 5.40; 103 | 5.93, 4.93, 5.33; 109 |
| **Thresholds times 0.15 in the round's packages** | 5.38, 4.84, 5.39; 98 | 5.02, 4.60, 5.09; 90 |
| Twice the graph at the hub | 5.83, 5.36, 5.51; 104 | 5.18, 4.95, 5.00; 97 |
| No safepoint polls in counted loops | 5.58, 5.36, 5.45; 99 | 5.14, 4.92, 5.19; 99 |
| No loop unrolling | 5.86, 5.16, 5.48; 101 | 5.41, 5.07, 5.07; 98 |
| Eight threads a node | 6.84, 5.84, 6.05; 95 | 6.40, 5.49, 5.80; 91 |

Lower thresholds had the least time in every pair, though only their CPU time is clearly outside the spread. They cost about 20 CPU-seconds
more at the start. Compiling early used to mean more deoptimizations, so this depends on the first change.

We expected polls and unrolling to matter, since most rows have about ten entries. They did not. Eight threads slowed the hub, as they must, and
took up to a tenth off the banks' stage, where nine processes share the cores. A lopsided graph needs all of them for one bank, so that stayed.

## What it costs warm code

We first thought that it cost nothing. But a bank's loops, timed alone on a busy machine, took 15% longer: the trap limit also stops the compiler
from lifting range checks out of loops. Collecting no branch counts (`-XX:-C1ProfileBranches`) should prune no branch and keep that lifting, so we raced it at `e1027d4`:

| | First round | Later round |
|---|---|---|
| **No traps** | 5.68, 4.90, 4.84; 91 | 5.15, 4.58, 4.58; 86 |
| No branch counts | 5.51, 5.28, 5.20; 105 | 4.74, 4.59, 4.57; 87 |
| No branch counts and fewer type profiles | 5.45, 5.22, 5.30; 105 | 4.46, 4.40, 4.49; 85 |
| The usual speculation | 6.34, 6.02, 5.39; 116 | 4.80, 4.49, 4.54; 88 |

The host was short of CPU during the first run of each row. A whole later round loses 1% to 3% without traps, and a first one gains 6% to 19%, so they stay off.

A bank's rehearsal alone takes 5 s and 28 CPU-seconds, 19 of them in the compiler. We suspected the hub's code, which it has to run twice, but that is under a tenth.

## A shorter rehearsal

On the final code the ingest's CPU time had risen by a quarter. Nodes are ready sooner, since they [shake fewer hands](sessions.md), and more is compiled, so
the rehearsal's end now falls inside the load. With lower thresholds we hoped to need less of it. At `9ec9a34`, with two constants changed in a scratch build:

| | Start, CPU | Ingest, CPU | First round | Later round |
|---|--:|--:|---|---|
| **Six replays** | 280 | 255 | 5.53, 4.59, 4.26; 89 | 4.96, 4.28, 4.18; 80 |
| Two replays | 283 | 222 | 5.03, 5.01, 5.09; 96 | 4.53, 4.57, 4.29; 85 |
| That, on half the graph | 276 | 203 | 4.86, 4.99, 5.09; 100 | 4.48, 4.52, 4.46; 87 |
| Two replays, and the usual thresholds for the ledger | 283 | 235 | 5.27, 5.50, 5.17; 109 | 5.08, 4.66, 4.50; 89 |

The shortest saves about 50 CPU-seconds, once in a cluster's life, and costs the first round 0.4 s at the median. The round is the main job, so the long one
stays. The price shows on a small graph that is loaded and clustered at once: its round runs beside the rehearsal.

## Hosts with one core

Such a node did not rehearse at all, and its first round on the stand-in took 51 s against 22. But a real node is idle for hours before that round.
It now rehearses at the first lull, at the lowest priority, and gives up if a round begins. A node that will share rounds also rehearses on two ranks.

Ten nodes that each saw one core, side by side on a busy machine, one run each, in CPU seconds:

| | Before the ingest | First round | Second | Third |
|---|--:|--:|--:|--:|
| No rehearsal | 51 | 118 | 77 | 66 |
| **Rehearsal** | 179 | 84 | 73 | 65 |

With the lower thresholds, under a heavier load, the same pair gave 162, 102, 90 and 123, 98, 80. The load changed too much to say
whether those thresholds help or harm on one core.

## On one-core workers

Twenty million accounts at two banks, with 16 ranks a site, so that each had a full-size share. A worker's first round took 32 CPU-seconds and its third 21.
By its threads' clocks the compiler had 5 to 6 s of the difference, and first touches of the heap about 2 s. Workers now map their heap ahead.

A team's node had rehearsed four rounds on one rank and one on two, but its real rounds take only the paths of a team. It now rehearses six nights on three ranks.
Each row is one round after a restart, on builds that differ in other ways too:

| Rehearsal | A bank's worker, cold and warm CPU-s | A hub's | Cold round, s |
|---|---|---|--:|
| Mostly alone | 25.1, 18.5 | 16.1, 11.7 | 89 |
| **In teams** | 24.3, about 19 | 12.6, about 10 | 77 |

So the hub gained, and the banks hardly did. A rehearsal does not pass through TLS, and its loops are too short to be compiled as they run.

I expected the usual speculation to win where a round is long enough to repay it. A third of the workers ran each setting in the same three rounds.
Median CPU-seconds of a bank's worker, with the same machines' last round before the change:

| Options | Before | First round | Second | Third |
|---|--:|--:|--:|--:|
| **No traps** | 20.9 | 32.3 | 22.4 | 22.5 |
| The usual speculation | 19.8 | 37.7 | 21.2 | 19.4 |
| That, and no polls in counted loops | 20.2 | 33.9 | 22.8 | 20.8 |

A warm round gains perhaps 5 to 9%, and a cold one loses more. A spare that replays a rank is always cold, and the link sets a warm bank's pace, so the options stay.

# Release 0.5 beside 0.4, on one machine

The round was rebuilt for [the full size](thirty-two-machines.md). These are all the runs that asked what this did to smaller graphs. Unless a section says otherwise, they had a virtual machine of 32 AMD EPYC cores and 128 GiB.

## The stand-in

70aaa7d4 and 674d5a94 alternately ran `bench round --nights 1 --seed 6421`, and then `run` on an independent generator's graph. The host was short of CPU in the first pair, and somewhat in 0.4's last run.

| | 0.4 | 0.5 | Aim |
|---|---|---|---|
| Later round, s | 8.15, 5.43, 5.28 | 7.26, 5.72, 5.85 | |
| Its CPU s | 142, 99, 94 | 123, 96, 97 | 20 |
| First round, s | 9.64, 6.52, 6.42 | 9.10, 6.92, 7.17 | |
| Its CPU s | 176, 132, 130 | 164, 127, 127 | |
| Load, s | 29.6, 18.4, 17.5 | 30.5, 20.8, 21.6 | |
| Its CPU s | 628, 464, 427 | 761, 558, 553 | |
| Peak GiB | 14.5, 14.8, 14.7 | 12.0, 12.0, 12.0 | A third |
| `run`, s | 62, 45, 52 | 47, 37, 38 | 20 |
| Its round, s | 8.0, 5.6, 5.7 | 22.4, 18.1, 18.5 | |

At this size the round gained no speed, and loading is slower. The first version, 9bc4afe, did `run` once, in 33 s with a round of 8.5 s.

## Ten times as large

The files came from `generate --accounts 33333330 --transfers 500000000 --k 2000 --seed 7351`, and each night had 2% more. Commit 41087b25 ran one node a site with `--wan`, restarted after the load.

| | Seconds | CPU s | Resident GiB |
|---|--:|--:|--:|
| First round | 42.7 | 593 | 11.1 |
| After a night | 87.5 | 873 | 21.0 |
| A repeat: restart, round, another night, round | One round was stopped at 240 | | |
| 0.4's later round, on an earlier day and other files | 58 | 1,040 | 72 |

**The cause of the slow rounds is unknown.** The script kept no stage times or logs, nor which round it stopped. With 10 million accounts and k = 600, on three busy cores, the round after a night showed no such slowing: 467 s cold, then 135 s. A third was cut short for time.
Release 0.4 ran twice on the same files, but the script left out `--as-new` and lost its figures.

An earlier try failed sooner: `ingest` of the whole folder filled 29 GB of `TMPDIR` after 264 million rows, where 0.4 had loaded it. Loading bank by bank worked.

## An uneven graph

The stand-in's size, with `--zipf 1 --free-choice 0.85 --merchants 10 --ids uuid --seed 7351` and `--wan`. Each release ran once on the same files. The clusters were not scored.

| | 0.4 | 674d5a94 |
|---|--:|--:|
| Load, s | 82 | 76 |
| First round, s; CPU s; GiB | 15.2; 303; 22.1 | 14.8; 266; 14.4 |
| Later round | 13.6; 271; 23.2 | 11.6; 185; 15.7 |

## GVE-Louvain

It clustered the pooled graph of `run` above, on log weights at resolution 200, in 60 and 52 CPU seconds without reading it. The Rand index was 0.9914 with 1,834 clusters and 0.9913 with 1,835 clusters.
That was on three crowded cores of another machine, where a third run was cut short, so it does not compare with the tables. An earlier study had 18 CPU seconds, beside 122 for 0.4.

## A lost hub

The stand-in ran at 674d5a94 with `--wan`, and three voters at each hub. After one round the hub's were killed. `promote` took 11.1 s, and the next `round` 8.2 s. That is one run, and the limit was 120 s.

## Flows

Two clusters at 41087b25 held the same 3 million accounts with twelve weeks of payments, and took turns. No transfers arrived between rounds. In CPU seconds:

| Round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `--flows` | 107.1 | 87.8 | 81.7 | 81.5 | 74.2 | 75.2 | 72.2 | 73.0 |
| `--no-flows` | 123.7 | 85.4 | 74.9 | 70.9 | 67.2 | 65.4 | 65.4 | 64.5 |

The search adds 12% over the last four, where the limit was 25%.

The release archive of that commit then did `run` on fresh seeds of [the study's generator](flows.md), with 400,000 accounts:

| | Seeds | Found, % | True, of the first 50 |
|---|---|---|---|
| As it is | 58101, 58105, 58106 | 95, 95, 92 | 50, 50, 46 |
| A fifth of the amount | 58102 | 82 | 46 |
| Five times the look-alikes | 58103 | 84 | 48 |
| Busy accounts, on their own list; on the main one | 58104 | 52; 17 | 42; 11 |

## Not measured

A bank's speed on 4 and on 16 cores, `bench stream` and `bench bulk`.

# From 219 seconds to 105

**Problem.** The [full-size baseline](full-size.md) took 219 s on 569 machines, and the aim was 120 on at most 1,000. Workers computed for a third of
that time. A lost worker cost 26 to 28 s, and a lost leader had never been tried.

## Where to look

I first suspected uneven machines. The baseline's logs gave each rank's busy time, which is its time less its waits:

| In a later round | Banks | The hub |
|---|--:|--:|
| Mean busy, s | 44 | 35 |
| The stages' slowest ranks, added up, s | 64 to 83 | 67 |
| Wall, s | 86 to 97 | 83 |
| Correlation of a machine's busy time with its last round's | 0.29 to 0.77 | 0.58 |

At 0.55, shares that follow last night's speeds would remove only a sixth of the spread, and every partition would need weights. So I took "twice the mean rank's work" as a
price, and we cut the work instead.

Next was whether a larger hub would drown in messages. It [did not](teams.md#on-292-real-machines): an empty exchange on 292 ranks took 53 ms.

## A small cluster with full-size shares

Two banks and a hub had 16 ranks each and 20 million accounts, so that a rank's share was that of 1,000 machines. The links were cut to 45 Mbit/s, so that an upload took 30 s.
It cost a fifteenth of a full-size minute, and every step was tried there. It could not show voters under 75 readers, or what grows with k.

| Commit | New | Warm rounds, s | Last page, s | From then on, s |
|---|---|---|--:|--:|
| cd6224b | | 105, 73; 79, 72 | About 48 | About 25 |
| 85c3ae7e | [Cheaper rows and names](start-of-a-round.md), [ripples](ripples.md), [less around the solver](around-the-solver.md) | 79, 73 | 46.5 | 26 |
| 4fd8a26d | [Tiles](tiles.md), [the roster first](busy-link.md) | 64 | 46.5 | 17 |
| 97c0a64e | Pairs that stay on workers, rows before weights | 67, 67, 65, 60 | 48 to 52 | 14 to 18 |

**The second row was the surprise.** Banks had lost 6 s of work, and the round none: the link now set the pace. From then on we spent nothing more on the sparsifier's
CPU, and all on the time before the first byte and after the last. Rounds vary by a tenth there, so the last two rows cannot be told apart. Each linked entry has its changes' own gains, in CPU and bytes.

The 105 s showed two faults. A spare whose speed was unknown counted as the fastest, so a cold JVM joined every second round. And the solver recut a sound partition, for 17 s. Both were mended.

At 97c0a64e a bank's leader was then killed late in its upload (68.6 s), the hub's leader in its solve (67.5 s), and a worker at each of a bank and the hub (77.7 s).

## One full-size bank with UUIDs

Seed 7731 at 4844b40c, cold, on 49 ranks, with eight empty peers and a hub of one machine. The bank's index left after 118 s, and no worker passed 2.3 GiB. I cancelled the round in the
hub's solve, which was slow on a graph that is half ghosts, so **no round with UUIDs was published at this size**.

The load took 27 minutes. One follower was slower than the other two, and the leader kept 13 GB of log for it, until its disk was nearly full. The follower later copied the leader's state twice, and then
held 12.7 GiB where the others held 8. That is close to a voter's 16. Slowing a bulk load to its slowest voter would avoid it, but would tie every acknowledgment to that voter, so I left it.

## All seven full-size rounds

Seed 61903 at 0bd2dc07, on 973 machines, one after another, with 60,000 transfers a second arriving.

| Round | Fault, and its moment | Seconds | Most from a bank, MB | Worst error | Note |
|---|---|--:|--:|--:|---|
| 1, cold | None given | 145.9 | 930 | 0.434 | One bank lost its leader after 3 s, as 75 ranks began to read. Its team went on. |
| 2 | | **104.6** | 938 | 0.414 | Index 0.9975, 200 rings, exact cuts |
| 3 | A bank's worker killed after its sample; a hub's after its regions | 111.2 | 938 | 0.428 | Voters replayed them in 11 and 7 s. One bank repaired its sample, and the hub rebuilt its graph in 7 s. |
| 4 | A hub's worker stopped after its regions | 110.0 | 939 | 0.427 | Noticed in 4 s, and replayed in 5 |
| 5 | The hub's leader killed just after the last page | 105.1 | 962 | 0.430 | [The team went on](outliving-a-leader.md), through an election of 6 s |
| 6 | A porter killed 4 s before the last page | 97.9 | 939 | 0.410 | |
| 7 | A bank's leader killed about 12 s before its last page | 108.0 | 942 | 0.410 | Index 0.9975, 200 rings, exact cuts |

Only rounds 2 and 7 were scored. Round 6 was the fastest of all, so an undisturbed round may be nearer 98 s than 105, and the faults' costs 7 s more than they look.
The moments are those that I guessed to be worst; I did not sweep them. Two machines, a worker and the hub's old leader, vanished after round 5, and I could not learn why.

| Stage, seconds | The baseline, 44 and 131 ranks | Now, 75 and 242 | Expected from the ranks alone | CPU share now |
|---|--:|--:|--:|--:|
| Names, share and alignment | 37 | 16 | 22 | 37% |
| Resistances | 31 | 20 | 18 | 36% |
| Sample | 20 | 12 | 12 | 34% |
| From then to the last page or index | 17 | 22 | | The link |
| Merge | 15 | 1.5 | 8 | 33% |
| Components, trees and rings | 11 | 5 | 6 | 30% |
| Regions, aggregates and purifying | 43 | 10 | 28 | 26% |
| Eigenvectors | 6 | 2 | 6 | 24% |
| Refinement, with last night's | 23 | 5 | 12 | 30% |
| Labels and the end | 14 | 9 | 11 | 14% |

So more machines alone would have given about 145 s. The rest came from tiles (18 s), refinement (7), rows before weights (6), the start of the round (6) and rank 0 (4). Those are inferences from this table, since no round left one out.

## Against the roofline

A bank's link needs 38 s, which is 36% of the round. It is busy from 18 s to 72, so for 70% of that span; I did not trace the gaps. Workers used 18,400 CPU-seconds of the 98,000 core-seconds that they were held for.

In their 18 minutes, workers spent another 62 CPU-seconds each outside the rounds, mostly on starting and rehearsing. I did not time their following of the ledger by itself, so I have no figure for a worker's day. The voters' day of ingest is as in the baseline.

## What is still missed

**Acknowledgments got worse.** The p99 of ten seconds was under 25 ms in a third of the spans of round 2, against two thirds in the baseline, and 71% with no round. The spans show when:

| Moment in the round | p99, ms | What the voters do |
|---|--:|---|
| 10 to 20 s | 125 to 245 | The leader takes the rosters and first pairs from 75 ranks at once |
| 50 to 60 s | 255 to 800 | All three store 1.1 GB of the label table's ids, with syncs, on the log's disk |
| 95 to 105 s | 110 to 550 | They store the labels |

More ranks make each burst shorter and higher. The ids are not needed for another 35 s, so pacing them is the obvious next step. I did not build it, having no way left to measure it. The slowest acknowledgment of all, 4.8 s, fell in the cold round, at the bank that lost its leader.

**33 million accounts**, at 2faa10e8, on one-core machines:

| Graph | Machines | Rounds, s | Verdict |
|---|---|---|---|
| Seed 30117 | 47 | 107.9, 92.3 | It was 151 and 159 |
| The same | 188 | 62.5, 43.7 | 2.1 times the speed, for an aim of 2.8. It was 97, 61 and 55. |
| Seed 30118, 55% mixing | 188 | Over 150, cold | Stopped 39 s into the sketch, which had sent 320 MB a rank. Over twice 62.5, so missed. The banks took 69 s of it. |
| Seed 30119, half at one bank | 188 | None | Loaded, but stopped in its first stage when the machines' time ran out |

The ratio fell because the small team gained more. On 188 machines a bank's rank has 0.25 million accounts, and `align` and the round's end take about 7 s whatever the team.

**A worker's heap** is 80 bytes a pair in the sparsifier after a full collection, in one process. At full size, samples after young collections reached 160 bytes a pair, with garbage, names and the kept pairs. The live peak there is not known.

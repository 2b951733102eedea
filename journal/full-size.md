# The round at full size

**Problem.** At dc584d3, 400 million accounts on 569 machines gave no published round in two tries of nine minutes. Processors collapsed
the blocks, workers ran out of heap, and each death set every bank back. The hub had never seen this size.

**The full-size baseline is d89fae5**: the first commit on which such a round was published with under 1 GB from each bank.
It had 45 workers a bank and 134 at the hub, and three voters a site; otherwise the method was [today's](../docs/scale.md#method).
[Two minutes](two-minutes.md) says what became of the ideas at the end.

## A generator with no files

The graph is 500 GB as CSV, and its truth does not fit `verify`.

| Option | Verdict |
|---|---|
| A new model in which each bank draws only its own rows | A ninth of the work, but a second generator to keep true. Not built. |
| **Every bank draws all 6 billion transfers, and keeps what it sees** | Reuses the generator that the tests trust |

I guessed 250 ns a draw and measured 2 µs on a busy machine. A profile put 60% on looking up the two ends' banks in a 400 MB array, one cache miss
after another. Looking up 256 transfers' ends in one loop, with huge pages, left the generator at 1.8 cores while the bank's voters set the pace, at 0.6 to
0.76 million transfers a second. I did not time those two changes apart.

Ids can be turned back into account numbers, so scoring needs no table of names. A bank's part of the score is a contingency table, and takes 59 to 91 s.

**`feed` hung when its heap was short.** It had twelve senders for each bank, and each held a batch for every bank. When one ran out of memory, the next waited for it uninterruptibly. Senders are now as many as half of the heap holds, and their wait ends with the failure.
Nine banks with `--free-choice 0.85` then load in 400 MB, though slowly, and 40 MB gives the usual advice.

## One bank first

One full-size bank had 45 workers. Its eight peers were empty and had no mirrors, and the hub was one machine of eight cores.

| Commit | Build | Resistances | Sample and measure | Until the index | Note |
|---|--:|--:|--:|--:|---|
| 81ab4b0, cold | 54 s | 95 | 72 | 245 | Published at 399 s |
| 440af32, cold | 56 | 50 | 57 | 171 | Refused by the hub's new memory check: 18.3 GB, where it had used 17.3 |
| The same, warm | 34 | 40 | 56 | 137 | Stopped there |

The empty peers were meant as a shortcut, and found a fault. A list of ghosts was cut into as many slices as the *payee* had accounts for, so all
55 million names fell to one rank. It lost two workers before a voter took it over. Now all banks use the most slices that any asks for.

A profile of one worker showed what the counters had not: it waited 8.5 s in one exchange, for the rank that held the accounts outside all blocks. That rank sent 2.7 times the mean.

## All five full-size rounds

Seed 52817, with 60,000 transfers a second arriving. "Cold" is the first round of every process.

| Round | Commit | Seconds | Banks, until the last index | Hub's attempts | Most from a bank | Index; rings |
|---|---|--:|--:|--:|--:|---|
| 1, cold, with no earlier clustering | 784c1dc | 350.5 | 184 | 12 | 1.21 GB | 0.989; 200 |
| 2, cold | 18f263c | 310.1 | 162 | 11 | 1.27 GB | 0.990; 200 |
| 3, cold | d89fae5 | 267.6 | 143 | 1 | 0.89 GB | Not scored |
| 4 | d89fae5 | 219.2 | 107 | 1 | 0.89 GB | 0.989; 200 |
| 5, two workers killed | d89fae5 | 271 | 135 | 1 | 0.89 GB | 0.990; 200 |

No node ran out of memory in any. Several changes landed between each pair of commits, so a stage's gain below belongs to the change named only by inference.

| Stage, mean seconds | 1 | 2 | 3 | 4 | CPU in 4 | MB sent in 4 | What changed |
|---|--:|--:|--:|--:|--:|--:|---|
| Build | 45 | 44 | 43 | 25 | 9.0 | 274 | 4 is warm, and [keeps its blocks](kept-blocks.md) |
| Names | 4 | 5 | 4 | 4 | 1.4 | 72 | |
| Local resistances | 8 | 8 | 9 | 5 | 2.9 | 38 | |
| Align | 8 | 12 | 7 | 9 | 1.7 | 27 | Mostly a wait for the slowest bank |
| Early pairs | 6 | 5 | 2 | 1 | 0.7 | 18 | Sent aside from 3 on |
| Resistances | 40 | 34 | 32 | 24 | 9.6 | 201 | [Leftover accounts spread](blocks.md) from 2 on |
| Sample | 41 | 27 | 21 | 20 | 7.5 | 67 | The same; then 26 exchanges for 40 |
| Measure | 24 | 18 | 19 | 17 | 4.8 | 96 | |
| Hub: merge | 35 | 34 | 19 | 15 | 5.4 | 114 | See below |
| Components | 6 | 6 | 5 | 4 | 1.2 | 2 | |
| Trees and rings | 11 | 11 | 8 | 7 | 2.0 | 36 | |
| Regions | 33 | 36 | 30 | 29 | 10.1 | 74 | |
| Aggregates | 48 | 22 | 7 | 9 | 1.2 | 2 | No votes between merges from 2 on; fewer seeds from 3 on |
| Purify | 6 | 7 | 6 | 5 | 1.7 | 4 | |
| Eigenvectors | 6 | 6 | 6 | 6 | 1.3 | 0 | |
| Refine, and last night's partition | 5 | 11 | 28 | 23 | 7.1 | 88 | **Worse.** 1 had no last night; I did not trace the rise from 2 to 3 |
| Labels | 6 | 5 | 6 | 5 | 1.3 | 15 | |
| Refine at banks, and score | 8 | 9 | 8 | 9 | 1.2 | 1 | |

### The hub lost its leader eleven times

It began the moment that nine banks' early pairs arrived. The banks never noticed, which is what [containing failures](failure-in-its-site.md) was for, but all that a
deposed leader had taken went again: 400 MB a bank.

I blamed the bulk of 225 MB/s at one node, and expected [porters](porters.md) to cure it. Round 2 had them and lost ten leaders. A recording of one voter then
showed the cause. After each election 131 ranks opened a connection for every blocked receive. The handshakes took all four cores, and threads queued for up
to 3.5 s on the lock of `SecureRandom`, against an election timeout of 0.85 s. So each election caused the next.

Ranks now wait for all their messages with one call, and the hub's voters wait 5 s before an election in a large round. Both landed before round 3, so neither was measured alone. Why the first leader fell is not known.

### One heavy rank cost the merge 15 s

In round 1 the hub's rank that held the first rows of a bank sent 3.4 times the mean, as those rows were the accounts outside all blocks. Banks then spread them, if they were
at most 5% of the bank. In round 2 one bank had 5.3%, one rank was as heavy as before, and the merge was no faster. With a limit of 15%, it took 19 s.

I had planned to weigh the hub's shares by the pages' sizes. Mending it at the banks also removed their own straggler, so I did not.

### The hub's ranks fetch their own parts

Rank 0 had passed on all 7.5 GB, and had to be a voter. Now each rank asks for the parts that it reads. The old path never ran at this size, so the gain is not measured. By the
price of 20 ms a megabyte it was 150 s of one core.

## Against the roofline

| Limit | Seconds | Share of round 4 |
|---|--:|--:|
| A bank's link: 0.89 GB at 200 Mbit/s | 36 | 16% |
| A mean worker's CPU, banks and then hub | 39 + 33 | 33% |
| Its messages at 20 ms a megabyte, 800 + 340 MB | 16 + 7 | 10% |
| Waiting for the slowest rank or bank, and for rank 0 | The other 124 | 57% |

Each stage's own share is its CPU over its seconds in the table above: 20 to 55%, and 13% for the aggregates, which rank 0 merges alone.

The workers' processes used 22,000 CPU-seconds in round 4, of the 144,000 core-seconds that the machines were held for. Nothing of a round is done ahead of the request, except
that the last round's blocks are kept. The day around it is the voters' ingest. A third of the way through a bulk load they had used 8.6 µs a transfer, which would be 45,000 CPU-seconds for a day's 5.2 billion; small batches cost more.

The plan of 109 s assumed 1,000 machines, pairs that stay on the workers, and 12 CPU-seconds a bank's worker. We had 569, and a worker uses 39. What is left, largest first:

| Idea | Expected gain | State |
|---|---|---|
| 62 workers a bank and 250 at the hub | About 60 s, if work divides evenly | Not run |
| Shares that follow a machine's speed | Up to 60 s: the slowest takes 1.5 to 2 times the mean CPU | Only the spares are chosen so |
| Merge and solve while the banks measure | 17 s | Not built |
| Last night's partition at the cost that it had in round 2 | 12 s | Not traced |
| Pairs that stay on the workers | 15 s | Not built |
| Regions from the early pairs | Up to 29 s | Not built |

## 33 million accounts

Seed 90412 at 607b98a, with IBANs and processors, on one-core machines.

| Machines | Rounds, s | Note |
|---|---|---|
| 47 | 381 | Asked for by mistake half-way through the load. Mirrors were far apart, and alignment took 148 s. One bank lost its leader. |
| 47 | 151, 159 | Three of a bank's four machines computed |
| 188 | 97, 61, 55 | The new workers were cold in the first. Another 360 machines were starting on the same hosts. |

The last rounds give 2.9 times the speed, against an aim of 2.8. **That is no gain to be proud of**: 0.2.0 took 76 and 50 s, on a graph without processors and with shorter ids, with all four
machines of a bank computing. The ratio rose because the small team is slower. The two versions were not run on the same graph, so I cannot say how much of that is the code's.

Not run: half of all accounts at one bank, a night that needs the sketch, and an empty exchange on the hub's largest team. For the sketch I fed 20 million accounts in 100 communities at 40% mixing (seed 66021; 78 s).
The first draft was not weak, so the sketch did not run, and the index was 0.927.

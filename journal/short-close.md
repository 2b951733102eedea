# A shorter way from the components to publication

**Problem.** At [full size](where-the-time-goes.md) 31 s passed from the known components to publication: 15 in the solver, 6 to 8 for labels and holds, 4 in the banks' refinement, and 5 to 9 more until the hub had its exact cuts.
The tiles cost each rank another 33 CPU seconds, all in the upload's last 15. The aim was 15 s.

Unless stated, figures are warm CPU seconds on five ranks in one process. The graph is a real round's merged sample of 1.2 million accounts, [lifted](cheap-doubt.md#at-30-million-accounts) to 60 million in communities of 220,000, as at full size.
The machine's load was 50 to 200 on 32 cores, so they are good to a quarter. ARI is the adjusted Rand index of the hub's labels.

| Step | Before | After | By what |
|---|--:|--:|---|
| Tiles | 24.6 | 13.7 | Balls and one pass, on plain rows |
| Trees and rings | 5.3 | 3.5 | Plain rows. Most of it does not grow with the graph. |
| Regions and purifying | 10.8 | 7.5 | Plain rows; ballots look only at the rows that may still vote, and none is held where no seed fell |
| Eigenvectors | 2.0 | 2.0 | |
| The hub's refinement | 1.5 | 0.9 | A large graph that is calm by a small sample's totals is left alone |
| Estimated totals, holds and exact totals | 19.0 | 10.6 | One pass for all. It was not faster on plain rows. |
| ARI | .993 | .996 | |

[Plain rows](hub-under-uploads.md) came at the same time, so most changes were not timed apart.

## One pass for holds and totals

The hub had estimated the totals from 7 million rows, read all rows for the holds, and read them again for the exact cuts while the banks refined. That last pass shared the cores with the search for rings.
The estimate cost as much as the labels that the holds' pass had skipped. So one pass now gives both, the banks get exact totals, and the estimate is gone (c21c6f9d).

Whether a night is quiet is told from 4 million accounts. Stray labels give all 400 million over a million cells of overlaps, which rank 0 summed and sorted alone before any label could leave. That is arithmetic, and was not timed.

## Balls

A tile was copied, covered with patches, merged and swept two or three times: 410 ns a row. Nearly always that only confirmed the banks' blocks, but [only a search shows](fast-solve.md#other-hints) that a block is two communities.

Now 24 *balls* for each community grow breadth first until they cover half of the tile, which reads a tenth of its rows. In a community without parts, two balls meet as often as chance has it, about 100 times.
If it has parts, balls that began in one meet more often. So the meetings group the balls, and Pearson's test on them shows a community that is really two. One pass then counts each row's neighbours, and only 3% need their weights.
A tile goes the long way if a test fails, if a group is four times the usual size, or if 0.5% of its rows are left with no label, as those of a small community that no ball met would be. About one in ten does.

| Version | The meetings' variance, over that of chance | ARI |
|---|--:|--:|
| One queue for all balls | 1.3 to 2.7 | |
| … counting an edge only from the end that is read first | 1.2 to 4.3 | |
| **Balls that keep step, a row each in turn** | 0.85 to 1.4; 2.4 among seven balls | .9866 |
| … and rows that disagree with their neighbours in the order vote last | | .9962 to .9970 |
| Two communities that the grouping had wrongly joined | 100 to 180 | |

**I blamed the wrong thing first.** Counting edges twice explained little. A vertex goes to the first ball that reaches it, so early balls meet each other more than late ones do.
The first ARI was worse than the long way's, since a ball that has strayed into the next community holds its own rows fast there.

Communities under 65,536 accounts keep the long way: balls meet there too seldom for the test. Real communities with many triangles may fail it too, and then cost about a seventh more than before.

## The banks

A replayed bank of 1.5 million accounts spends 0.4 s on labels, 1.1 on refinement and 0.35 on sums. No loop has a tenth of that, and nothing was changed there.
The tests of equality for the rings' incomes took 0.2 s on one thread at any size, between three trips. They now use all cores.

| Considered | Why not |
|---|---|
| Sums from the refinement's first pass, with corrections | The watched pairs and the ghosts that moved need a pass anyway |
| Passing over accounts that outweigh each other cluster, as the hub's screen does | They would stay open, and be read again in each sweep. It also changes which accounts leave small clusters. |
| Holds only where a bank asks | One more trip, and every account that lives away would ask |

**Evidence settles half of the doubtful accounts.** An account with under 60% of its weight inside was copied and judged, and one in 50 moved. Most have many payments inside and one large one outside, and the judge's price then keeps them.
The sieve now also sums the roots of the weights, and applies that price as if all the outside were one rival. Only shares of over 8 million pairs do so, since it takes clusters for alike.

| The replayed bank | Accounts copied | Moves | Refinement, CPU s |
|---|--:|--:|--:|
| By weight alone | 189,000 | 3,743 | 1.0 to 1.2 |
| With evidence, if 60% of it is inside | 114,000 | The same, to the account | 0.8 |
| **… if half is** | 85,000 | 3,742 | 0.9, in a noisier run |

The survey costs 0.1 to 0.2 s more, while the hub solves, and two more floats an account.

## At full size

Two rounds on 32 machines at 39b0f6ee, with balls and the one pass, and one at a122d068, with the evidence too. In the last, hosts withheld 38% of one hub machine's cores and a third of two ranges'. Seconds, and the five hub machines' CPU seconds in brackets:

| | Before | 39b0f6ee, cold | 39b0f6ee, warm | a122d068, cold |
|---|--:|--:|--:|--:|
| The solver | 15 (160) | 9.1 (103) | 11.6 (100) | 12.7 (110) |
| Lasting ids | | | 2.9, for a slow bank's earlier labels | 0 |
| Labels and holds | 6 (85) | 7.5 (89) | 6.9 (89) | 7.6 (89) |
| From then until half of the banks have refined; the last | 2; 4 | 3; 14 | 7; 15 | 1.3; 5.2 |
| From the last refinement to publication | 6 | 9.5 | 6 | 5.1 |
| … of which the hub's ids and cuts | About 5 | 0.4 | 0.9 | 1.0 |
| **All** | **31** | **40** | **43** | **31** |
| The banks' refinement, CPU s | | 239 | 211 | 144 |

Tiles took 8 to 10 CPU seconds a rank, in two profiles.

**The aim was missed, and no round was shorter than before.** In the first, one range's host withheld most of its cores during the close, which cost 11 s. In the second, one range was 9 s late with its refinement, and another 27 s late with its table.
Without such machines the steps would add up to about 23 s, which no round has shown. What stands in the way, in order:

1. **A starved range.** Its close is 26 CPU seconds on its own tiles, and taking those over costs more than waiting.
2. **The ledger's marks** make each range read 3 GB in every round, which together with the survey takes 16 CPU seconds. They belong to runs that seldom change, and could be kept.
3. **Holds.** Banks are ready for them about 5.5 s after the first labels, and get them at 7.5. Of a rank's 17 CPU seconds, 7 are look-ups of far labels and 3.7 the coding of labels and holds, a symbol for each account.
4. **Regions** took 4.7 to 6.8 s with half of the cores idle. The slowest machine needs 1.5 times the others' CPU, and each rank sends 60 MB of labels between two passes.

## Hard graphs

Samples of 1.2 million accounts lifted to 30 million, with k = 2,000, on one rank. Each is a single run from the survey to the search for rings, tiles included. The first three were warm, and the others began in a cold JVM, in which the plain graph takes 40 s.
The rest of the hub is taken as 30 s, from `bench hub`, and more in proportion where the sample is denser.

| | CPU s | With the rest, times the plain graph's | Aim | [Earlier](cheap-doubt.md#later-figures) | Hub's ARI |
|---|--:|--:|--:|--:|--:|
| Plain | 31 | 1 | | 1 | .997 |
| k = 2,500 | 71 | 1.7 | 2 | 1.4 | .997 |
| k = 20,000 | 80 | 1.8 | 3 | 1.6 | .991 |
| Families of five | 127 | **2.6** | 2 | 1.4 | .967 |
| 85% crossing, with blocks that say nothing | 180 | **3.9** | 2 | Over 2.5 | .9998 |
| 85% crossing, the month with k = 150, lifted from 600,000 | 117 | **2.8** | 2 | | .997 |
| 55% mixing | 315 | **5.7** | 2 | 13 | .769 |

**Three of the five miss the aim.** The earlier ratios were of other graphs, and had 60 s for the rest. On these graphs the changes below took the solver from 543 to 304 s at 55% mixing, with an ARI of .769 for .773, and from 205 to 99 s on the month.
Nothing was changed for families or a wrong k. A fifth of the families' rows lay in tiles that failed, and grew from seeds. A crossing sample has twice the entries, so twice the plain graph's CPU leaves its solver nothing extra.

At 55% mixing the hub's own refinement lowers the ARI from .82 to .77, since it follows the sample's money. Whether the banks' would be better off without it was not tried.

**A merchant's row is read whole**, at about 60 bytes an entry while the aggregates are summed. The month's five, with 7 million entries each, overran a heap of 3 GB. That was so before, and is not mended.

### Runs of rows as regions

If communities span the banks no tile holds one, but each bank still has blocks of it. So runs of consecutive rows can stand in for regions that took 15 turns to grow.

| Graph | From seeds | From runs, wherever their neighbours lie together (c34ef130) |
|---|---|---|
| The month, 6 million accounts: regions to purifying | 26 s, ARI .9971 | 17 s, .9968 |
| 55% mixing, 30 million: regions and merging | 82 s | 20 s, and the same ARI in the end |
| Families of five, 30 million, runs for what the tiles left: the solver | 112 s, .967 | **400 s, .945** |

A bank's block may be a whole family. Its runs are then mixtures, and three halvings of the whole graph do not undo that. So only neighbours beyond a tile's reach count as evidence for the order, and the draft is kept only if it is clear.
Otherwise the regions grow from seeds as before, and the attempt is wasted. That gives up the gain at 55% mixing.

### Settling

At 55% mixing the moves fall to 6% in nine sweeps, and then stay at 4% for 23 more, while the ARI creeps from .66 to .79. That is only the three or four parts of each community trading accounts, and the search joins them at once.
Settling now ends when under 8% move, and the moves fall by less than a fifth.

Ending at 12% looked as good, .813 for .822, but left 47 clusters faint where 40 are tolerated. The sketch then ran, and its draft took over 350 s to come as far. So a large graph with many clusters is now sketched only if a tenth of them are in doubt.

## What failed

- **Touching scattered rows ahead**, so that their misses overlap, with shorter spans (777667e0): regions took 4.7 to 5.3 s for 3.7 to 4.4. That is the second time.
- **No growth before the merge** where 85% cross: the merge and purifying cost more than it saved, 59 s for 46.
- **No tiles for close communities**, but runs: 480 s and .934.
- Filters that spare the look-ups of far labels were dropped on paper. Accounts that live away are dealt among the blocks, so any thousand rows have 70 labels.

## Quality

Whole rounds in one process on new seeds, with three banks and k wrong in half of them. Each release is judged by its own `central` and its own check of the promise.

| | Breaks, 0.6 | Now | ARI, 0.6 | Now |
|---|--:|--:|--:|--:|
| 1,000 small graphs: towns, chains, shops and families | 24 | 8 | .8511 | .8527 |
| 73 of 70,000 to 110,000 accounts: plain, families, mixed, crossing and processors | 2 | 2 | .9495 | .9513 |

Thirteen of 0.6's breaks are on chains against the textbook run, which today's check excuses if it fuses the communities. So the fair count may be 11 against 8. Single graphs differ by up to .43 either way among the small ones, and .06 among the large.
Of 100 large graphs, 0.6 had finished 73 when the time ran out. The code was that of just before the last changes, which only touch far larger graphs.

**None of these graphs is large enough for balls, runs of rows or the banks' evidence.** Those rest on the lifted samples, the replayed bank and their tests.

## The stand-in

Its round was not made cheaper. In one process, at a third of its size and without flows or nodes, a later round takes 28 CPU seconds. Of the samples, the measurement has 16%, the hub 16%, the banks' close 14%, building the shares 14%, the draw 12% and the resistances 9%.
The largest single loop is the rings' tests of equality, with 5%.

# Cheap doubt

ARI is the adjusted Rand index. Times are the solver's CPU seconds on one thread, on saved samples of real in-process rounds, in single runs. The machine was overloaded, so they are good to a third.
Variants that lost were switches in a scratch build.

## The problem

At 3 million accounts and k = 2,000 a plain graph took 3.5 s. A k of 2,500 took 18.5, families of five 36, 55% mixing 92, and a k of 20,000 took 105. Printing each step's ARI and cost showed five causes.

| Cause | Change | By itself |
|---|---|---|
| Any doubt brought a second run, or up to eight | From 65,536 accounts on there is one | Half of each time above. On 82 large hard graphs, with the other changes: 1,105 s against 176. |
| A tile was eight *clusters* long, so with k too high it held no community | It is five *blocks* long, as the neighbours of a few rows show them | k = 20,000: 52 → 12 s, ARI .969 → .980 |
| Close communities failed the tiles' test, and voted on the whole graph | Such a tile starts again with more votes. It passes if held-out edges confirm what the others show. | Families, regions to purifying: 9.3 → 4.8 s |
| A cluster was blurred if one neighbour took a third of its cut | Not if that neighbour is well apart, and a second is far above chance too. Such a draft is settled once. | Families: no recut and no halving, 2.7 s less |
| Votes froze faint aggregates at a purity of .30, and recuts had to repair that | If 70% are loose after two sweeps, `Settling` purifies | First draft at 55% mixing, 900,000 accounts: ARI .08 → .68, and the solve 16 → 12 s |

Three smaller changes apply to large graphs:

| Change | By itself |
|---|---|
| A later halving tests only the halves that the last one made | 3.0 → 0.7 s a pass, on 900,000 accounts at k = 100. It no longer finds what the first pass overlooked. |
| Settling may take 32 sweeps, not 16 | The same graph needs no sketch: 33 → 17 s, and ARI .78 → .87 after refinement |
| The hub refines with one sweep, not four | Families with 20% mixing: 1.4 → 0.7 s. ARI after refinement on raw edges: .9648 and .9644. |

Where at most 2% of the labels are spare and no pair is tight, each now halves one of the largest communities. Three spare labels had cut one town in four, at 2.1 times `central`.

## At 30 million accounts

A real round of that size did not fit. So each saved sample was *lifted*: every account became ten, and every edge ten edges between random copies. That keeps degrees, weights and the order of rows, and makes communities ten times as large.

| | Solver, s | Times the plain graph's | Hub's ARI |
|---|--:|--:|--:|
| Plain | 18.7 | 1 | .995 |
| k = 2,500 | 52 | 2.8 | .994 |
| k = 20,000 | 62 | 3.3 | .982 |
| Families of five | 102 | 5.4 | .959 |
| … with close tiles as coarse as clear ones (3918be97) | 64 | 3.4 | .944 |
| 55% mixing | 1,008 | 54 | .824 |

The aims are for the whole hub: twice the plain graph's CPU, or three times with ten times the k. `bench hub --accounts 30000000 --planted 2000` took 64 s at k = 2,000, **1.3 times that at 2,500 and 1.7 times at 20,000**.
Of the 64, about 40 are outside the solver. Adding those gives 2.4 times for families and 18 times for 55% mixing, so **both miss the aim**. 6ddab9b1 was not run at this size.

Coarse close tiles would meet it for families, but lose communities. On 9 million lifted accounts they gave .958 after settling, finer ones .970, and votes on the whole graph .969. So the finer ones stay, though a tenth of them fail and pay for both ways.

## Quality

New hard graphs, with the banks' samples of 6ddab9b1, refined on the whole graph in place of the banks. Both solvers are judged by today's promise, each against its own `central`.

| | Breaks, 6ddab9b1 | Now | ARI, 6ddab9b1 | Now | CPU s |
|---|--:|--:|--:|--:|--:|
| 1,000 small | 9 | 9 | .8207 | .8217 | 354 → 338 |
| 52 large, with up to 60 communities | 0 | 0 | .8674 | .8661 | 546 → 238 |
| 48 large, with 120 to 960 | 0 | 0 | .8111 | .8165 | 831 → 327 |

The large ones ran at 3918be97, before the finer tiles, and the small ones just before it. Of the large, 19 had a regularized run, none a textbook run, and 60 a reference for the grain. **The 100 large graphs also served for tuning**, and one break among them led to the halves above. Single graphs lose up to .18, where the best of eight runs had been lucky, and gain up to .32.
Two of the saved payment graphs lose a little: 55% mixing at k = 100 has .87 for .89 after refinement, at an eighth of the cost, and families at 3 million have .970 for .971 at the hub.

## In real rounds

Three banks with 150,000 to 200,000 accounts, and the banks' own refinement. Each figure is one round's ARI.

| | 6ddab9b1 | Now |
|---|--:|--:|
| 85% free choice | .997 | .997 |
| Families of five, k = 150; k = 20 | .981; .974 | .981; .975 |
| Families with 20% mixing, k a quarter too high | .966 | .967 |
| Chains; shops with k a quarter too high | .985; .940 | .985; .940 |
| 55% mixing, k = 100 | .855 | .858 |
| 55% mixing, k = 20 | .79 | **.49** |

The last was no chance: eight rounds of ten had .49 to .66. `Settling` fused a few large communities among the aggregates of both drafts, so the sketch was no way out. More halving or more runs did not help.
The sketch's aggregates are therefore purified by votes again, which gave .81 with each seed. All other figures on this page are from before that.

## What failed, and wrong guesses

| Tried | Result |
|---|---|
| Tiles as long as five blocks, always | At 55% mixing a block is a whole bank. One region flooded it, kept everything, and passed: ARI .03. So there must be 200 blocks, and a clear tile's regions may not be far larger than expected. |
| Coarser regions in longer tiles | Small communities vanished in their families: 93 of 100 |
| Only more sweeps for close tiles, with no new start | A third cheaper, but 829 of 840 sparse towns for 840 |
| Held-out edges that confirm 78%, not 82% | Mixed tiles passed: ARI .88 for .96 |
| `Settling` for all aggregates | With 85% of pairs crossing, twice the time to purify, and ARI .984 for .998 |
| `Settling` before merging | No better in the end, and that stage takes 3 s more for 900,000 accounts |
| Towns dealt to rows in turn, in a test | Tiles fused a fifth of them, and we blamed the votes. An edge is held out by the sum of its rows, so some towns had none. Banks order a block's rows by pseudonym. |

## The plain graph

It is no faster. A pass that reads all rows and looks up labels takes about 4 ns an entry, or 1.3 s of the lifted graph's 315 million.

| Stage | Seconds | Passes that it needs | Floor |
|---|--:|--:|--:|
| Degrees and components | 1.9 | 1 | 1.3 |
| Trees and rings | 2.3 | 0.2 | 0.3 |
| Regions | 11.5 | 1, and three sweeps in the cache | 3.2 |
| Purifying, eigenvectors and refinement | 3.0 | 0.5 | 0.7 |

No loop has a fifth of the profile. Decoding is a sixth to a third, and is dearest in steps that read scattered rows. At full size the five machines used 106 CPU seconds each in 48 s, so their cores were idle for 45% of it. That needs a timeline of a real cluster, and may be the larger gain.

## Later figures

The same sizes, lifted from 1.2 million accounts, after [the plain solve was shortened](fast-solve.md). They are single runs on one rank, and include the tiles. The last two began in a cold JVM.

| | Solver, s | Times the plain graph's | With 60 s for the rest of the hub | Hub's ARI |
|---|--:|--:|--:|--:|
| Plain | 16 | 1 | 1 | .996 |
| k = 2,500 | 46 | 2.8 | 1.4 | .996 |
| k = 20,000 | 58 | 3.6 | 1.6 | .994 |
| Families of five | 48 | 3.0 | 1.4 | .960 |
| 85% of pairs crossing | 127 | 8 | **2.5**, and more for its denser sample | .999 |
| 55% mixing | 923 | 57 | **13** | .821 |

The 60 s are from `bench hub --accounts 30000000 --nodes 5`, which took 86 in all in a cold JVM. With the earlier 40 s, families would be at 1.6 times. **Crossing pairs and heavy mixing miss the aim.**
Nothing was changed for families, so their fall from 102 s is mostly the machine and the graph.

**At 55% mixing, regions around seeds find the banks.** With communities of 17,000, growth leaves a purity of .14, merging .06, and 32 sweeps of settling .43. That draft was then settled, recut and halved three times, and lost to the sketch's.
Now settling gives up if 16% still move after six sweeps, and the mean cluster has 8,192 accounts or more. The regions get their full turn only if the sketch leaves a quarter of the clusters faint.

| Before and after, with the same labels | CPU s |
|---|--:|
| 3 million accounts, k = 200 | 145 → 82 |
| 840,000, k = 100, a new graph | 53 → 30 |
| 45% mixing, k = 50, a new graph; and 55% at k = 20. Neither gives up. | 17 → 18; 23 → 25 |

The threshold rests on few graphs: 19 to 24% moved where the sketch won, and 13% where the regions did. With communities of 3,300 the regions won at 23%, hence the size.

| Tried, at 55% mixing | Result |
|---|---|
| Settling before the merge, and fewer sweeps after it | With communities of 3,300, a third cheaper up to the first settled draft, and as good. With 17,000 nothing. |
| A third of the seeds, or less crowding | ARI .22, where the sketch has .81 |
| Three sweeps of settling in place of the votes on the sketch's cells, and three after merging | 140 → 129 s and .813 → .817 at k = 600, and about the same time at k = 200. Too little, since settling fused communities at k = 20. |
| … and ending the sketch at a cosine of .75 | 125 s and .813 |

## Left to do

- **55% mixing cannot reach the aim this way.** A pattern needs about ln(size) / ln(2.4) steps to grow out of the noise, and the sketch takes over twenty, at 400 ns a row. That alone is four times the plain hub.
  Of the 923 s the sketch and its votes have 385, halving 165, and the regions that gave up 135.
- **Crossing pairs** give the hub a sample 1.8 times as dense, and an order that says nothing. Three quarters of the time are votes on the whole graph.
- A first halving still reads all communities 40 times, and up to 200 communities it has no trial. Its trial is the largest part of what a wrong k costs.
- At full size a tile holds under two million rows, which is little more than one family. Close tiles have not run there.
- Tiles of close communities lose some small ones. Under 2% of them raise no doubt.

## Details that the manual leaves out

- The solver is about a third of the hub's work on a plain graph.

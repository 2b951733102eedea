# A district for each worker

**Problem.** A bank used two ranges at most, and workers prepared nothing. A month's largest bank has 100 million accounts and 1.75 billion pairs, 85% of them with ghosts.
The aims for 4 and 8 workers were an efficiency of 70%, and with 8 a third of the heap. **Workers now each take a district, but both aims are missed.**

*The month* below is `Payments.month()`, and *scattered* the full size's shape. Figures are of the first of nine banks, with peers that echo its own support and classes, unless a cluster is named.

## Ranges and districts

| Option | Verdict |
|---|---|
| Two districts, each searched by several ranges | Not built. The search sends 16 bytes an account in each of nine steps, which made [two ranges slower than one](divided-bank.md#what-ranges-exchange). |
| Two districts, whose skeletons one range searches | Not built. On the month that search is a seventh of the sampler, which caps eight ranges at 4.1 times one. |
| **A district for each worker, and any number of them at a range** | The layout has the number, so no byte depends on the team. A survivor takes whole districts. |

That choice needed districts to be cheap, and on the month they were not:

| Edges of 35.6 million pairs | 1 district | 2 | 8 |
|---|--:|--:|--:|
| Before | 15.73 million | 16.53 | **27.76** |
| With both changes below | Not run | 15.76 | **16.02** |

Each run had one seed, and the changes were not measured apart. At twice the size, 4 and 8 districts kept 0.6% and 1.6% more than two. On 80 million scattered pairs, 8 had cost 3.9% more than two before these changes.

- **Blocks were poor.** Accounts voted only by their 2.5 inner pairs, and a ghost joined the highest label among its payers, which for a popular one is arbitrary. Where two thirds of the pairs have ghosts, each now takes the label of a payer drawn at random, and those count in two more sweeps.
  Of the inner pairs, 81% then stay within an eighth of the accounts, for 66%. The planted communities would give 87%.
- **A district missed its *strays*,** the ghosts that lie in others. That included all but one of the merchants, who get a quarter of the payments. Its own tiles have those pairs too, so it now sorts them by ghost itself, for 1% of the sampler.

I had expected to need a second search over the districts, or a pass that rates a torn account by its neighbours. Neither was built.

Each district's bulk reaches the largest by the shortest way over the others. A group of whole districts is measured as one set if little joins it to the rest.
**Six districts showed a blind spot that two had hidden.** Half of a torn set lay in a chance set of 28 accounts, so it was no piece, and a lost half of its cut was measured as 8e-5. A set whose cut is a sixteenth of all those that hold it now leaves them first.

## Merchants

| What one ghost with millions of payers did | Now |
|---|---|
| Its block was a fifth of a district | It is a tile by itself, which begins first. Its district gets so many fewer blocks, and `BordersTest` holds all within 5%. |
| Its links were one sort, and led all over the district | It is split into runs of 1,024 payers, and one more ghost that joins them. That can only raise resistances. Not timed apart. |
| A ripple through it sent every payer's push to every rank: 5 s in one thread at 2 million accounts | A tile keeps its strongest pushes, more than a region can hold: 0.4 s at twice the size. |

One thread still reads all of a merchant's tile. A merchant with more pairs than a thread's part of its range ends each pass last.

## Standing tiles at workers

| Option | Verdict |
|---|---|
| Each worker prepares its own from a voter's pin | Each would read the whole ledger over the network, hourly. Not built. |
| **Followers prepare half of the districts each, and workers copy files** | It costs the voters what two districts did. A worker that lacks a file fetches it in the round, so a survivor need not read the ledger either. |

A tail belongs to the voter whose pin it follows, so a worker reads it from there. If that voter is down, it takes the other follower's half, or else reads the ledger.

## What workers gain

Nine real banks shared one quiet machine, fed with `--accounts 6000000 --free-choice 0.85 --first-bank 0.25`. The first had about 22 million pairs, and each of its workers two pinned cores. These are of the third round, one run each:

| Ranges | 1 | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| CPU s of a range's engine, over the whole round | 26.8 | 16.7 | 13.0 | 18.1 |
| Efficiency, by that CPU | | 80% | **52%** | **19%** |
| Seconds from the fold to the measurement, with waits for peers | 11.0 | 9.0 | 8.3 | **13.8** |
| Live heap, MB | 452 | 476 | 445 | **414** |
| A worker's standing files, MB | | 128 | 80 | 54 |
| Bytes an account | 36.3 | 36.5 | 36.7 | 36.6 |

**Eight were slower than one.** They ran later, on a newer build (a122d068). Their measurement took 7.1 s and 8.4 CPU s at each range, and I did not find why. Their cuts were exact, as they were where eight workers were added under a live feed.

The sampler alone, on 71 million pairs of the month, before merchants' links were split. Each rank was a process on two pinned cores, which burnt 8 ns a byte at each end:

| Ranges | 1 | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| Seconds | 21.6 | 17.2 | 10.9 | 9.2 |
| Efficiency | | 63% | 50% | **29%** |
| CPU s of a rank | 41.5 | 30.6 | 17.4 | 12 |
| Live heap, MB | 842 | | | **565** |

**Tiles divide, but what goes by vertex does not.** Every range still has all names, the whole label table, the ghosts' labels, and arrays as long as the graph. Those should be divided by range next, with each range numbering its own ghosts.

## Reads from disk

With memory for a quarter of its pairs, a round was to read ten times their size. **It reads about twenty.** This counts the misses of a simulated cache, over all temporary files, on the month:

| Stage | Times the share |
|---|--:|
| Degrees, which a fold now spares; local resistances | 1.0; 0.8 |
| Slow modes and weak cuts | 1.9 |
| Support, classes and prices | 1.3 |
| Draw, top-up, bridges and fit | 4.1 |
| Reunion, diagonal and stars | 3.2 |
| Three hops of the ripples, and their regions | 5.0 |
| Coding and the close, by counting their passes | About 4 |

The number is fixed unless a repair is needed, and tiles are read in order. Seven of those passes want only a few rows, but a tile is sorted by far ends and cannot give them. Fusing all that can be fused would leave about 17.
With eight ranges each has an eighth of the pairs, which is the practical cure.

## Small banks keep their blocks

Voting through ghosts (d0a57825) first applied at any size, and so gave small graphs other samples. One seeded case of `RivalDraftsTest` then broke Quality, at 2.03 times the regularized run.
On 400 seeds of that shape, six sparse towns with k twice too high, Quality broke 10 times before that commit and 12 times with it. So the blocks were not the cause: **that shape breaks once in 40 either way, and still does.**
Banks under 100,000 pairs now skip those sweeps, and have their earlier samples.

# Contracting what is plainly well joined

**Problem.** At full size a bank's `resistances` took 45 s and 135 CPU seconds on the slowest voter. Nearly nine tenths of that was the [search for slow modes and weak cuts](streamed-cuts.md), which read a skeleton of all accounts
18 times to find that most have neither. [Tuning its loops](sampler-in-columns.md) was exhausted. The aim was 25 s, with the boundary's classes and the prices.

Figures are from one generated bank on four cores of a crowded AMD EPYC, with peers that echo its own support. Its blocks are the planted communities, with one account in 128 misplaced. One build's time varies by up to half with the machine's load.

| CPU ns a pair | Local | Slow | Boundary and prices | All |
|---|--:|--:|--:|--:|
| An eighth of the full size, warm, before (c38a3d20) | 16 to 19 | 134 to 162 | 29 to 32 | 179 to 211 |
| After, ten minutes later and before the last changes below | 14 to 16 | 51 to 58 | 21 to 24 | 88 to 98 |
| Full size, 686 million pairs, before: a JVM's first and second run | 23, 22 | 195, 179 | 39, 28 | 257, 230 |
| After (d462bea2), just before those | 26, 25 | 99, 87 | 40, 31 | 164, 144 |
| A stand-in bank, warm, before | 18, 13 | 149, 95 | 41, 27 | 209, 135 |
| After, in turn with those | 20, 16 | 92, 79 | 32, 22 | 144, 117 |

At full size that is 31 and 26 s of wall time, for 51 and 44. A third run, under the profiler and with its files spilling to disk, took 37 s. In a fresh JVM the stand-in's bank takes 10.9 and 8.9 CPU seconds, for 11.8 and 11.3.
On real voters, 27 runs of `resistances` took 16 to 31 s and 54 to 90 CPU seconds, with medians of 20 and 62 (41087b25). Some hosts were short of CPU. Those were other machines than before, and the earlier run's banks had taken 26 to 45 s.
Eight ranks that build and thin 300,000 accounts send each other a third fewer bytes. The stand-in keeps 0.5% more edges.

## A test of expansion that fits one tile

Leaving pairs out only raises resistances. So accounts that are well joined by their own tile's pairs are well joined, and one thread can test that in the heap. Those that pass form a *core*.
The old search then runs on the cores and the loose accounts, which at full size are 8.2 million nodes for 45.6.

| Test | |
|---|---|
| A connected sample | It shows only that a cut is as heavy as one account. |
| The old filter, with a threshold | Not built. Independent noise cancels over a set, so by arithmetic any set of over 5,000 accounts passes, however weak. The old search left those to the nested sets, which cannot look inside a core. |
| Diffusion from one account | Not built. By arithmetic it needs 15 steps. |
| **The filter, on sums of random drops along a spanning tree** | What remains between two sets is their resistance in the tree, and so at least that in the sample, at any size. Six steps do. |

Heavy pairs are cut down to four quanta first, or each is a slow mode that blurs its neighbours. An account must have 40% of its weight in what is left. One more pass admits those that have most of their weight with members.

I expected the filter to be what keeps accounts out. It passes 96% of those that it is shown. On a stand-in bank, one seed each:

| Setting | Accounts in cores |
|---|--:|
| **As chosen** | 84% |
| Without the last pass; with two | 74%; 85% |
| Half of the weight, with pairs cut to 1, 2 or 4 quanta | 46%, 72%, 79% |
| Pairs cut to 7.5 quanta | 83% |
| 5 or 7 steps | 69%, 85% |
| 2.5 or 3 pairs an account in the sample, for 3.5 | 67%, 80% |

A member's remaining variance counts as its slow resistance. Doubling that for safety cost 2% more edges, and the tree overstates it already.

| Change to the test, at an eighth of the size | ns a pair |
|---|--:|
| Wide levels of the tree are found from the unseen side, in the rows' order | 14 → 4 |
| One kernel for a whole row, in place of the old filter's three | 19 → 13 |
| The same without touching the neighbours first | No gain |

## What contracting broke

I summed the cuts of planted sets in unrepaired samples of 400,000 accounts. The sets had 3 to 30,000 members, amounts from a twelfth to twelve times the usual, and any conductance. That showed two losses.

**Small communities were sampled more thinly.** I blamed the cores for swallowing members, but no threshold of theirs made a difference. A likelier cause is that a core drains a set faster than its members did.
The filter's cutoff is now higher where there are cores.

| Root mean square error of cuts with a conductance of 0.1 to 0.2 | Under 10 members | Up to 120 | A stand-in bank's edges an account |
|---|--:|--:|--:|
| Before | 0.051 | 0.069 | 5.04 |
| Cores, with the old cutoff of 0.2 and 9 steps | 0.065 | 0.079 | 5.03 |
| **0.24 and 8** | 0.053 | 0.070 | 5.06 |
| 0.3 and 7 | 0.035 | 0.055 | 5.12 |

**Cores joined each other too soon**, while some of their loose accounts were still outside, whose pairs then hid a weak cut. A core now waits until no other set can join.

| Large weak sets in 24 graphs | Cuts off by over 0.25 | The worst |
|---|--:|--:|
| Before | 2 | 0.51 |
| Cores | 3 | 0.74 |
| **Cores that wait** | 1 | 0.29 |
| That, and pairs with a core ranked eight times lower, since they are sums | 2 | 0.76 |

So the old search also missed such a set now and then, and left it to the measurement.

## Checks

"After" also mends slight faults in place of a new draw (85d2f77a), which counts as a repair. True errors are by `verify`'s Lanczos.

| | Before | After |
|---|---|---|
| 28 hard graphs of 100,000 accounts at nine banks, two seeds: edges an account | 5.596 | 5.601 |
| Their repairs; those on the two graphs with only small communities | 25; 14 | 32; 22 |
| Their mean true error, and the worst | 0.381, 0.439 | 0.380, 0.439 |
| 9 graphs of 300,000 accounts at two banks, two seeds: repairs | 8 | 10 |
| Their mean true error, and the worst | 0.424, 0.475 | 0.421, 0.462 |
| Lost cuts of 0.47 that are found, of 300 | 296 | 299 |
| Large weak sets in 24 fresh graphs: unrepaired cuts off by over 0.25, and the worst | 1, 0.43 | 2, 0.35 |

Of those graphs' shares, 380 of 500 and all 36 were contracted. None of 8,000 fresh random consortia broke ε with cores allowed at any size. In an earlier 2,000, a fifth of the shares had enough of them.

**One test passes by luck.** On `leaves` with 3,000 accounts and k = 30, rounds break the factor of 2 in 10 of 40 seeds without cores, and in 12 with them. `SpareClustersTest` has three of those seeds, and with cores one gave 2.04.
That is how I came to leave shares of under 4,096 accounts as they were. They have nothing to gain. `RandomConsortiumTest` lifts that limit.

## Where it gains less

A share is contracted only if cores hold 60% of its entries. Smooth graphs, and those whose pairs mostly cross banks or tiles, cost as much as before, and the test on top unless few pairs lie inside tiles.
Real blocks are rougher than planted ones. In a whole first round at two banks, with 3 million accounts in 50 communities each, 30% of the accounts stayed loose. Some of that is because tiles split the larger communities there.

What is left is flat: the test takes a fifth of the time, contracting and the ghosts' links a fifth, the old search an eighth, and the prices an eighth.

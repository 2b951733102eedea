# The sampler on two ranges

**Problem.** One voter sampled all 667 million pairs of a full-size bank, and its link carried nothing meanwhile. [The design](divided-bank.md) gives each follower a district. This entry records how that was built, and what shortened the way to the first pages.

The bank of the trials is one of nine in `feed --scattered`, with communities of the full size and the answers of its real peers. It has 2.3 million accounts, and is *lifted*: there are several copies, and each pair between blocks leads to a random one.
Ranges are threads of one process, so **no figure includes the network**. The machine's load was 30 to 140 on 32 cores, and a time is good to a fifth.

## Districts

A rank has a district, and every array by vertex. A tile's part of an array leaves when the tile is done. The search for slow modes runs in one process, on a view of the district that shifts chunks' bases and clips the few that cross the border.
One rank, two, and a survivor that searches the other district late all give the same sample, bit for bit.

| Two districts | More edges than one |
|---|--:|
| The lifted bank, 9 million accounts | 0.3% |
| Half of all payments leave their community; 1.2 million | 4.8% |
| `--free-choice 0.85`; 1 million | 1.9% |

**Torn accounts need no second pass.** The prototype worked out degrees and local resistances again within each district, a twentieth of the sampler. The search already sums each node's degree there, with the links that stand for its ghosts.
An account with under an eighth of its conductance in that sum is rated as a weak set of one. The factor now has a reason: a set of accounts that are not torn has about that conductance or more, and the measurement's searches find faults from 0.07 on.

**The prototype measured no set that lies in both districts.** Its halves were summed apart, and each half's cut counts the heavy pairs to the other. I had taken that for a loss of precision, but it is blindness.
A `Reunion` now joins such pieces along the pairs across the border, also through ghosts. It costs 1 to 2% of the sampler, after the first pages have left.

| A cut of 1e-9 around this, in `TornSetTest` | A loss of half is measured as | Without the reunion | The sample keeps, without the torn rule and the way between the bulks |
|---|--:|--:|--:|
| Two halves of 20 | 0.5 | 2e-5 | Enough |
| 24 whose pairs all cross | 0.5 | 1e-9 | 6% |
| A triangle | 0.5 | 0.002 | 62% |
| Six that share two ghosts | 0.5 | 5e-4 | 47% |
| Two halves, one with no way out | 0.5 | 1e-5 | Enough |
| A whole district | 0.5 | 2e-11 | Refused |

None of 4,000 random consortia broke ε in two districts, nor did any of the 25 audits of `MergedErrorTest`.
**Still open:** a set that spans the border inside another, whose cut is [under 16 times its own](a-district-a-worker.md#ranges-and-districts), gets its rates, but its cut is summed in halves.

## The way to the first pages

CPU seconds of both ranges on 209 million pairs, three runs of each in turn. Full size is 3.2 times that.

| | Districts (cff9b96f) | Now |
|---|---|---|
| Degrees, local and slow resistances, with no block larger than a tile | 17.3, 16.8, 18.0 | 20.4, 20.7, 17.3 |
| Support, classes and prices | 8.0, 6.7, 8.9 | 5.1, 5.7, 5.0 |
| The draw, until pairs can leave | 8.5, 7.7, 8.4 | 4.9, 5.8, 4.6 |
| The rest of the draw, top-up, bridges and fit | 13.7, 12.6, 13.9 | 14.6, 15.6, 13.7 |
| Measurement | 17.4, 15.7, 17.1 | 16.4, 18.5, 16.1 |
| MB that a range sends before pairs can leave; in all | 168; 314 | 154; 297 |

On 628 million pairs in one process, the pairs could leave after 87 CPU seconds, and the sample had passed after 177.

| Change | What it gained by itself |
|---|---|
| Pairs between tiles are drawn first, and each row's walk then goes on inside | The first pages wait for two fifths of the draw. They would have waited for the fit too, since the hub wants far pairs first: 27 CPU seconds for 41 here. |
| A tile whose rows are within their allowance is priced in one sweep | 7.2 → 4.2 CPU seconds for support, classes and prices. Edges and typical error were the same to 0.1%, and the worst error was 0.40 to 0.43 either way. |
| The fit's second sweep sums only the neighbours' pulls. Ranks tell each other their largest component as bits, before they look for outliers. | 13.0 → 10.8 for the fit with its bridges, on 140 million pairs. A range had taken most accounts for outliers, as it knew only half of the largest component. |
| The table of ends takes over the degrees' array, and the footing is cleared while the peers answer | Clearing 0.5 GB had stopped all other threads for 1.3 s, on 419 million pairs |
| Cores are searched for in all tiles of a large block together, up to 2 million accounts | With a third of the accounts in blocks of 770,000, which had made four fifths of the contracted graph: resistances 21.2 → 14.8 on 140 million pairs, and 0.1% fewer edges |
| Inner pairs are priced while the peers' classes are awaited | Four fifths of the sweep, or 2 s at full size, where the cores had been idle. Not timed with real peers. |
| Only the tiles that a sweep or a mend has changed are sent again | By arithmetic up to 300 MB for each mend at full size |

### On real machines

One range in a first round at full size (96ec38b1), from its profile. The engine was cold. It had neither the search in large blocks nor the prices during the wait.

| Stage | Seconds |
|---|--:|
| Degrees and local resistances | 5 |
| Cores | 7 |
| The contracted graph, its modes and cuts | 9 |
| Support | 2 |
| From the last peer's support to the classes | 5 |
| Prices | 2.5 |
| The draw between tiles | 7 |
| **From the tiles to the first pairs, without the wait for the slowest bank** | **37** |
| Coding those | 3 |
| The rest of the draw and the top-up; bridges; fit | 6; 4; 4 |
| Coding the rest; measurement | 5; 16 |

**The aim for that way was 15 s, and is missed.** The first pairs fill the link for about 13 s, and the next came 17 s after them.
In the warm round that followed, the median range had its tiles at second 9, its resistances at 29, and its fit at 66. It had the use of 2.0 to 2.6 cores, since the node, the tunnel and the feed share its machine.

## The chain at full size

Ranges used 2 to 2.6 of their four cores, and waited 20 s for each other. The aims were resistances by second 18, the fit by 35 and the measurement by 50. **All three are missed.**

| Change | What it gained by itself |
|---|---|
| Threads of their own send and receive while a pass runs, and most arrays go only to a range's *halo* | On 136 million pairs a range sent 149 MB for 213, and waited 0.9 to 1.0 s for 1.1 to 1.6. The whole took 8.7 to 10.3 s, for 9.5 to 10.3, so no gain was shown. Those were two processes on quiet cores, which burnt 8 ns a byte at each end. |
| Degrees and cores begin while the share is folded, and fill the waits | At full size both ranges of a healthy bank now use 3.0 to 3.5 cores until their resistances are nearly done. |
| Large blocks are dealt among the districts | The first had them all, and cost 31.8 CPU s against 27.8. Not measured afterwards. |
| A mark floods each tile before bridges are sought | 0.55 → 0.32 CPU s on 80 million pairs |
| Lanes for another range leave in one go | It had taken forty round trips, and 0.8 s. Not measured afterwards. |
| Names give way to the rates, and both ranges send the support and classes | See below |

With the first two, a warm round at full size (39b0f6ee) had the median range's resistances at second 26, its fit at 57 and its measurement at 75. They had been at 28, 55 and 73. **So those changes gained two seconds, and the rest of the chain lost them again.**
I had taken the fold for bound by the disk, and the waits for the network's. Both guesses were wrong: a healthy range is short of CPU until second 20, and then idles for 12 s.

**It waits for the slowest of 18.** Two ranges lost a quarter of their cores to their hosts, and took up to twice their partners' CPU time. One had its resistances and names at 36, and no bank could draw before that. The other ended its fit at 72, and its measurement at 98.
Names are a third of the work before the first swap, and both ranges do them. So they now run at a lower priority, and whichever range has them first answers the peers.
I expected that to gain 8 s. With every change above, a warm round (a122d068) had the median range's resistances at 31, its fit at 57 and its measurement at 76, and the last range's at 36, 69 and 97.
That is one round, with other changes to the names, on hosts that took up to a quarter of a bank's machine. **It shows no gain.**

Nothing spares a slow range its own tiles. These were not built:

| Idea | Why not |
|---|---|
| The faster range takes tiles before the draw | It needs the district's modes and cuts, about 320 MB, from the range that has least time to send them. |
| Ranges claim small districts as they fold | It sees only the first 15 s, and the second slow range was healthy until then. More districts also cost edges. |
| A range searches the other district while it idles | 700 CPU s more in all, and twice the files |
| Cores stand in the layout, guarded by the weight that has left each tile | A layout lasts a week, in which a quarter of a window leaves. Cores from a voter's own pin would make the sample depend on who draws it. |

## What did not help

| Idea | Result |
|---|---|
| The rows of a net in the order of their lengths, so that no branch is missed | No gain. Without the loop that touches the neighbours first, the filter took twice as long. |
| Potentials that average all neighbours seen so far, in place of one parent. Any unit flow bounds the resistance. | Five steps then do about what six did: 294,000 nodes for 268,000. The averaging costs about that step. |
| A least rate of 7 local resistances, for 7.5 | 2.7% fewer edges, with errors of 0.42 to 0.44. At 6.5 the typical row is noisy enough to start the wide search, and **the sampler takes ten times as long**. At 7.5 it is a tenth below that threshold. |
| A vertex's running degree in one word, and a price's two sums side by side | No gain that four runs could show |
| One account stands for the largest component when outliers are joined | No gain |
| Sure pairs, before the rates | Not built. The last pages wait for the fit and not for the link, so that would have to be quicker first. They also add 3.6% to the bytes. |
| Only the ghosts near the border travel | Now so for all but the rates, which a survivor needs whole |

## What is left

The test for cores is a third of the way to the first pages, and waits for memory: 42 lookups an account, at 9 ns. No other loop has more than a twentieth.

A block of well over 2 million accounts still has few cores. The search then runs [on all accounts](cores.md), as it does where most pairs cross banks.

In one JVM of six, a loop of the local resistances stayed without vector instructions, and that pass took twice as long. I did not find out why. A rehearsal on small chunks did not make it so.

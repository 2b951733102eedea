# Groups of 3 to 512

**The problem.** Nobody can read a cluster of 200,000 accounts, and ring candidates are only nearly closed groups. Groups must come from the hub's sample after
publication, at under 10 µs of CPU and 3 bytes an account, and survive a killed node.

## Where the work runs

Only the last was built.

| Option | Verdict |
|---|---|
| The round's team goes on after its result | Its spares replay from messages that publication erases, and attempts belong to an open round. Both deciders would need a second life cycle. |
| A second team merges the uploads again | The uploads have one copy each, at porters. Copying them falls in the round's busiest stage, and the merge costs as much again. |
| **Ranks write their rows by lot to two voters, and the leader deals lots to engines** | No collective, and no state but files. A new leader looks at what is missing. A round halts it like any work between rounds. |

A lot is some clusters, about two million accounts. Banks pull their pages by posts, so neither end logs anything until all is stored. A bank stores the row of each
place of its label table, four bytes an account, while the hub solves. The entry that settles its groups stops naming those files.

**What that leaves open.** A rank of up to 4 million entries stores its rows while the banks add up their sums. A larger one waits for publication, since it would slow the round.
If that node dies before it is done, the night's groups fail, with that reason. That took 1.4 s at 2.5 million accounts. At full size it took 43 s, and 105 CPU seconds an engine, where I had guessed 20.

Pages name no row, since a bank knows each row's cluster. With a byte for each group's rough size and share kept, and the list, 2.5 million accounts at three banks took 2.58 bytes each.

**At full size**, once, on 39b0f6ee: 90.7 million groups were ready at the hub 225 s after publication, and at the banks after 240 to 253 s, for 2.5 bytes an account. The hub's 20 cores were 93% busy,
which is 10.5 µs an account, and each voter held 4.4 GB. That build had neither the fewer sweeps nor the larger commons, below.

At 600,000 accounts in 30 lots, the hub's leader was killed with 15 results stored. Its successor had the groups 2.1 s later.

A bank that left between a publication and its groups kept them pending, and `export` then waited half an hour for it. `GuestsRunTest` met that in one run of three. Such a bank now fails them at once.

## The method

Louvain on the grain, with a reach of 16,384, recovered 5 to 10 points less than the best Leiden on three graphs of four. No reach suited all: households want a short one, and groups of a hundred a long one.
Wrong merges rested on one large payment, and right ones on many. So the tie of two sets is discounted by 0.8 of its standard error, and shares are raised to the power 0.75.

Percent of planted groups recovered, at Jaccard 0.5. The first graph is `bench groups`'s. The others are nested, with 15 pairs an account, and 45 or 62% of money leaving groups. All have 14% of pairs crossing,
where the sample is thinnest. Leiden is igraph's, on the pooled graph: the best of four resolutions each of CPM on shares and of modularity.

| | Mostly households | Sizes 3 to 300 | Sizes 10 to 300 | 3 to 300, 62% leaving |
|---|--:|--:|--:|--:|
| Best pooled Leiden | 84.6 | 83.6 | 82.3 | 54.7 |
| Reach 16,384 | 79.3 | 84.4 | 73.7 | 44.6 |
| Reach 2,048 | 84.9 | 86.4 | 52.8 | |
| Reach 65,536 | 73.6 | 81.0 | 85.1 | 39.7 |
| … with the discount | 85.9 | 89.3 | 66.1 | 57.7 |
| Reach 16,384 and the power | 76.2 | 83.3 | 86.7 | 45.7 |
| Reach 262,144, discount and power | 87.4 | 91.9 | 88.6 | 62.7 |
| … in one pass, not two | 86.0 | 89.4 | 70.8 | 57.2 |
| … with fewer sweeps and the cores below | 87.5 | 91.8 | 87.7 | 60.2 |

Those four set the first constants. On three of the same kinds with 85% crossing it recovers 90, 95 and 100%, against Leiden's 84, 84 and 95.

**Leiden on the logarithm of amounts is a stronger rival**, wherever amounts vary as much inside groups as outside. On a second generator's graphs, with 7 pairs an account, it was up to 45 points ahead.
So a share s now counts as log(1 + s / 0.03), which merges more, and the reach is shorter. Leiden is the best of four resolutions of modularity, each on amounts and on logarithms. Only the first column was sampled; the rest gave the method every pair.

| Power of shares, reach, discount | 19% crossing | Sizes 10 to 300 | 62% leaving | Few large payments inside | The same, sizes near 5 | `bench groups` |
|---|--:|--:|--:|--:|--:|--:|
| Best pooled Leiden | 87.0 | 91.8 | 76.8 | 77.3 | 66.3 | |
| 0.75, 262,144, 0.8 | 79.1 | 68.8 | 31.7 | 75.6 | 67.1 | 89.9 |
| 0.5, 262,144, 0.8 | 87.7 | 63.8 | 55.8 | 77.9 | 65.5 | 91.6 |
| 0.5, 32,768, 0.7 | 86.9 | 89.7 | 58.3 | 76.3 | 68.1 | 93.0 |
| 0.4, 32,768, 0.4 | 89.8 | 87.8 | 64.9 | 79.3 | 56.5 | 86.6 |
| 0.375, 32,768, 0.7 | 90.5 | 90.3 | 70.8 | 76.3 | 64.7 | 92.7 |
| **The logarithm, 32,768, 0.7, as built** | 89.7 | 91.1 | 62.3 | 77.1 | 67.2 | 92.9 |

The power 0.375 merged 11 of 1,000 plain families through payments a twentieth of their own, which the logarithm does not. So where 62% leaves, Leiden stays 14 points ahead.
On two graphs with 15 pairs an account, recovery went from 91.3 to 93.2 (sampled, 46% leaving) and from 64.8 to 85.5 (every pair, 66% leaving).

A lot with no planted groups, which converges slowest, cost 9 µs an account on crowded cores, and about 7 with fewer sweeps and contractions. Touching a batch's ties ahead of time gained nothing.

## The list

The grain cuts a chain of 20 into three, and pads each piece with its accounts' relatives. So the list is made of *cores*: from each group, and each large payment between groups, accounts join or leave by whether
their money inside is like the others'. What a core leaves over is grouped again.

Each column is 100,000 accounts with 100 schemes of ten shapes, at three times their accounts' ordinary money. Cells are the schemes among the 400 listed, and among the first hundred. All rows still had the discount for common shapes, below.

| | 85% crossing | 14% crossing |
|---|--:|--:|
| **As built** | 96, 77 | 95, 85 |
| No cores | 42, 29 | 54, 43 |
| None from payments between groups | 95, 76 | 91, 83 |
| Ranked by share passed on × kept × crossing | 60, 42 | 67, 45 |
| Without the factor for size | 93, 62 | 95, 76 |
| … for like amounts | 96, 73 | 95, 84 |
| … against mutual payments | 95, 77 | 95, 82 |
| … for money passed on | 95, 80 | 94, 84 |
| … for ordinary lives in other clusters | 97, 75 | 95, 85 |

Most of the rest are households. Diamonds, trees, figures of eight and meshes were held out from the ranking, and 76 of their 80 are listed.

Where households keep 60 to 95% of their money, payrolls 60 to 90% and supply chains 50 to 80%, only 67 schemes are listed, and 45 in the first hundred. Fans out do worst, as they are payrolls in all that the hub sees.
There the last factor gains 6 on the list, and the one before it keeps 12 payrolls out of the first hundred. I expected much of discounting whatever shape is common tonight (f6444e18). It moved no figure by more than 2, and is gone.

A funnel with one source or one exit has half of its money on that edge, and so looked narrow and uneven. Leaving that edge out of both factors raised the second generator's listed funnels from 15 to 38 of 40,
and its schemes in the first hundred from 82 to 98. Cores that keep smaller members gained nothing.

## Traffic

Groups take what their own round has left of the bound, or fail before a byte leaves. Adding them to the next round's `bytes.total`, like traces, could have had that round refused, and would have put it some 10% above the links' count.

## Groups across lots

Accounts with 30% of their money outside their cluster are also grouped together first, as *the commons*, and what keeps half of its money there stands. At first it took 50%, which missed
every account of a chain that has one neighbour in its own cluster. A chain with three accounts in a row in one cluster can still come in pieces. At full size the commons take at most 2% of the accounts.

## On new seeds

`crosscut bench groups`, on real processes, while that discount was still in, and with the first constants:

| | Lawful groups recovered | Best pooled Leiden | Schemes listed | Of the first hundred |
|---|--:|--:|--:|--:|
| `--seed 502` | 87.7% | 83.8% | 97% | 89 |
| `--seed 501 --crossing` | 90.6% | 84.9% | 93% | 76 |
| The same, with each cluster a lot | 89.8% | 84.9% | 85% | 66 |

## Rings stay

No part of the search for rings was deleted. A candidate is summed on the raw edges, counts payments with non-members, and has an id that lasts. A group has none of these, may fail, and does not exist at level 3.

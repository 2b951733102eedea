# The search for flows

**Problem.** Ring candidates found 1% of laundering patterns on accounts that also do ordinary business: undirected sums over all time cannot tell a fan-out from a payroll.
A study's prototype scored payments that are new and unusual for their accounts, relayed scores between banks, and had the hub join the best. It found 85% on the study's generator, and the aim was 90%.

A pattern is *found* if one of the first 200 flows (for 400,000 accounts) shares half of their union. Every background here is invented.

## The scores

They were fitted in a quick model, on four seeds each of two backgrounds together: the study's, with towns and 16% of payments between banks, and one with banks at random (85%), twice the payments, and patterns that do not conserve amounts.
The tests' background, `Weeks.crossing`, was written afterwards, and no constant was fitted to it.

Each change alone, from the prototype's constants, in percent found:

| Change | Towns | A fifth of the amount | Five times the look-alikes | Random banks | The same, small amounts |
|---|--:|--:|--:|--:|--:|
| None | 85 | 55 | 65 | 82 | 71 |
| A link must be new in either direction | 85 | 56 | 65 | 82 | 71 |
| Kinds by both directions' sums and pairs | 81 | 54 | 65 | 59 | 65 |
| Size against the account's own largest payment | 79 | 45 | 60 | 87 | 75 |
| Joints up to ten days, not five | 80 | 54 | 64 | 77 | 72 |
| Sums in and out that match | 84 | 55 | 65 | 81 | 71 |
| Like amounts count in a fan too | 86 | 57 | 68 | 82 | 75 |
| Finer likeness from in to out | 85 | 58 | 68 | 81 | 72 |
| Merging groups that share an account | 86 | 54 | 64 | 82 | 71 |
| A third pass | 76 | 54 | 64 | 80 | 68 |
| One link for 70 accounts at the hub, not 100 | 84 | 55 | 68 | 82 | 71 |
| **All constants searched together, and rounded** | **93** | **73** | **81** | **90** | **78** |

No single change mattered, and I had expected richer kinds to help most. The joint search (CMA-ES) halved both limits on a link's rarity, so that shape outweighs any one large payment.
It also took up two new terms: against an account with many links, and for each further bank. The own largest payment shows why two backgrounds were needed: it gains on one what it loses on the other.
The other direction of a pair lies in another shard, and was left out. With a week of history or none, 82% were found among random banks.

**Busy accounts.** The study called an end busy if its kind makes such links more often than average. That found 29% in towns, and 1% among random banks. Taking the eighth with most turnover found 54% and 15%,
and with constants of its own 59% and 84%. The generators plant on the top tenth, which favours that choice: before the fitting, a fifth gave 51% and 5%.

**Faults that only small tests showed.**

- A link counted as a precedent for itself. In a kind of 50 accounts, a payment then scored worse the larger it was. Leaving it out took random banks from 90% to 93%.
- Names of links had a twin once in a thousand, and the first test of a watched account met one. Names last, so it was lost every night. They are now seven bits longer.
- Naming a link for three accounts, not eight, took small amounts among random banks from 78% to 85%, and those without history from 82% to 73%. Banks name one for four, and the largest one for eight.

## The shape of it

| Choice | Why |
|---|---|
| Its own thread, messages and pseudonyms | It needs directions and days, which the share lacks. A test shows that no other message depends on it. |
| One pass, into a pool of the largest links of each shard | All of 666 million pairs may be new. A spill of them would not fit the disk, and a second pass would double the cost. Exact payments of the pool wait on disk. |
| Habits as sums of whole numbers with a limit | Threads may add them in any order |
| Each bank has its own newest day | Agreeing one would tell the hub a date. Names carry the absolute day, so windows need only overlap. |
| The hub says who talks to whom | Six messages to each of 255 peers would outweigh a small bank's allowance |
| Each bank uploads its own ends, in an order salted by the payer's | No bank learns another's pseudonym |
| Only each account's spanning forest of joints | The hub would drop the others |
| Ties go by the ledger's order, and at the hub by a hash of a link's surroundings | The same payments give the same flows under new pseudonyms |
| Ids by the rings' `Succession` | One mechanism. Here an account may be in several. |

**Watched accounts.** Pull spreads from their links as support does, and the hub lends each such link some points. With hops of 300, where the main list found 57%, watching one member of each pattern
found 74, 79, 79 and 78% with 0, 1, 2 and 3 units lent. It lends 1.5. Weak neighbours are seldom among the named links, so a bank first tells its peers the watched links, and they name what continues them.

**Dismissals** name an id and the trail's revision, which rises whenever a member joins or leaves at any bank. A hash of the bank's own members would miss a change elsewhere.

## A second fitting

The first constants found 91 to 93% in one process, and 89% through `run` on another seed. A seed has 100 patterns, so its figure varies by about three points, and the margin was too thin. They also did badly on other patterns.

So the model got eight more cases, with trees and peeling chains too, hops that differ by up to several times, spans of 1.5 to 20 days, and a quarter of the patterns out of order. In seven of them, three quarters or more of the payments cross banks.
These are percent found in the model, on the three seeds that were fitted, with the constants of the last fit before they were rounded:

| | Study's | Small | Look-alikes | Towns | Random banks | Two weeks of history | Sparse | Dense | Trade | 13 to 46 accounts | New accounts |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| First | 91 | 76 | 79 | 84 | 66 | 42 | 80 | 81 | 88 | 75 | 55 |
| Second | 94 | 82 | 82 | 90 | 75 | 47 | 96 | 89 | 97 | 85 | 86 |

What each change adds to the mean, with the others in place:

| Change | Points | |
|---|--:|---|
| A joint of money out before money in | 2.6 | |
| One link for 80 accounts on the main list, not 100 | 1.1 | They come from the busy list, which fell from about 52% to 46% |
| A weak joint parts two groups that stand by themselves | 0.6 | |
| More against a link that is usual for its kind; against accounts with many earlier pairs | 0.7; 0.6 | |
| More against over twelve links of one account | 0.6 | It costs the large patterns 6, and keeps paydays from the top |
| A floor for accounts with no past | 0.6 | It gains 9 on new accounts. A fit without that case had made it negative. |
| A pool of one link an account, not two | 0 | It saves heap |

The account's own turnover, a cost by the share of crossing pairs, and a limit on a large group's score gained little or nothing. The fit also liked pairs that had paid before, and fans of nearly but not exactly equal amounts.
Both looked like habits of the generator, and were left out. Two weeks of history stay poor, probably because monthly wages then look new.

## Results

Through `run`, with nine banks and 400,000 accounts, on seeds of the study's generator that were not used before:

| | Aim | Found, % | True, of the first 50 |
|---|--:|---|---|
| As it is | 90, and 45 true | 97, 94, 91; 92, 93, 89 | 50, 50, 49; 46, 48, 48 |
| A fifth of the amount | 65 | 80; 79, 85 | 46; 45, 48 |
| Five times the look-alikes | 75 | 81; 84, 86 | 49; 44, 47 |
| Busy accounts, on their own list | 35 | 46; 48, 49 | 39; 40, 38 |

Seeds after a semicolon were run later, with the same constants. One of the six plain ones misses the aim by a pattern. In one process the third seed gave 90, with 49 true.
A new background, with banks of uneven size, 85% of payments between them and patterns that do not conserve amounts, gave 95% and 50 true on its one seed. At 3 million accounts the search adds 1.4 bytes an account on the links.

**CPU.** A fifth of the search went into decoding the sums by day, one at a time through a tournament of runs. They now come in batches that are merged in flat loops. With the smaller pool, a warm search of
400,000 accounts fell from 2.4 s to 1.5 s. The profile is flat, and mostly cache misses. Ordering the tables by shard and matching names without a hash map gained under 10% together.

Whole rounds at 3 million accounts and 55 million transfers then took 30, 32 and 26% more, as the first three after a start. The aim was a quarter. But two starts are hard to compare:
compiling takes 120, 40, 20 and 10 s of successive rounds, and a crowded machine's speed drifts by a third.

| Next step | Gain |
|---|---|
| One read of the cut for the share and the search | Not built. Fetching and decoding are under a fifth of the search. It now runs while a bank waits for the hub, and would move onto the round's critical path, with its heap. |
| Habits in flat loops, with no branch at a limit | The scan of one bank of 350,000 accounts fell from 0.77 s to 0.70 s, with the same scores |
| Small shards many at a time, as the share fetches them | Fewer than its 768 calls to a voter. Not timed alone. |
| Booking dates in the rehearsal, which had never searched | Not timed, since these nodes had too few cores to rehearse. Without it the search takes about 40 s in a first round, and 10 s later. |

With those, one cluster of ten nodes on three cores ran rounds 4 to 10 after its start with the search off and on in turn. A patch let the setting change without a restart. No transfers arrived in between. In CPU seconds:

| | Off | On | Off | On | Off | On | Off |
|---|--:|--:|--:|--:|--:|--:|--:|
| All processes | 72 | 83 | 81 | 103 | 78 | 122 | 107 |
| More than its neighbours' mean | | 9% | | 28% | | 32% | |
| Banks' engines while the hub solves | 0.9 | 9.2 | 0.8 | 11.4 | 0.5 | 15.7 | 0.8 |

That is 24% in sum, with no margin, on a machine that slowed as it went. Before the rest of the round's latest changes, rounds 3 to 8 took 106, **108**, 77, **92**, 72 and **73**, with the search on in the bold ones.
Reading and merging the sums by day are a quarter of the search, and the habits were another.

**Heap.** Two banks' searches held at most 35 MB for 790,000 accounts among 1,000,000 ids, and 22 MB for 390,000 among 700,000. The estimate is 6 bytes an id and 36 an own account, or 2.2 GB at full size, where it was about 3.
The hub's 2 bytes an account are only reckoned. Both now count in the choice of a team.

## At full size

With 28 days of rows, the search was a bank's longest work after its upload, and kept under three of four cores busy.

One bank of 8.5 million accounts and 128 million pairs was replayed on four cores of a quiet machine, beside the other rows. Each row adds one change, and has the median and range of three warm runs. All sent and stored the same bytes.

| Change | Seconds | CPU seconds |
|---|--:|--:|
| None | 11.1 (10.6 to 12.2) | 32.3 (31.0 to 36.1) |
| Habits: a payer's pairs are added up first, and a bit spares the payees that only become active | 10.3 (10.2 to 10.8) | 31.5 (31.1 to 33.2) |
| The pool asks from the start for the size that earlier shards needed | 9.7 (8.8 to 9.7) | 29.1 (26.4 to 29.2) |
| Scores, inner links and joints on all cores, in flat loops | 8.1 (7.7 to 8.2) | 27.1 (25.5 to 27.6) |
| Runs are merged from both ends | 7.4 (7.1 to 7.7) | 24.6 (23.7 to 26.2) |
| Batches of 512 sums a run, not 2,048 | 6.9 (6.6 to 7.4) | 22.9 (21.9 to 24.9) |

That is 180 ns a pair, or 120 CPU seconds at full size; real voters took about 150. I expected most from the habits, which were over a quarter of a crowded machine's profile. Here their gain is within the noise.
Decoding the sums and two scattered reads for each would be about 35 ns, so the search is at five times its floor. The profile is flat, and merging the runs is its largest part.

The table of labels cost that bank 2.6 CPU seconds in a first round, and was left alone. [The divided bank](divided-bank.md) moves the search to the leader, from the round's start.

**The hub's join** took 25 s on one thread in a round at full size, while every site waited. It now decodes three banks at once, grows both lists' forests side by side, and makes groups and pictures on all cores.
On 4 million made-up links it sent the same bytes, for 21 CPU seconds against 23. That machine was too crowded to show a gain in time. Over half of the work is making groups, which are boxed maps.

### After the banks have met

On 32 machines the search still took 52 s from the meeting to its end, for 45 CPU seconds a bank and 23 at the hub. A sound bank's stack samples showed mostly one thread, whose coder waited for each miss of the cache in turn.
A bank now names its links while it waits for the slowest. Halves, tags and supports are looked up in flat loops ahead of the coders, a filter spares nearly all inner links the map of fans, and the upload is made on all cores (85c7c141).
The bytes are the same. These changes were not timed apart, and only [whole rounds](where-the-time-goes.md) show them.

### Off the round's critical path

Flows then ended at 116 s, for 134 CPU seconds a bank and 23 at the hub, and had to end by 70. Every change below leaves each message's bytes as they were, which a replay of taped rounds checked.

Figures are warm CPU seconds on a crowded machine, good to a tenth. *Towns* is a bank of 6 million accounts and 79 million pairs. *Crossing* has 1.2 million accounts and 8.3 million ids, from `--free-choice 0.85`.

| At a bank, each on top of the last | Towns | Crossing |
|---|--:|--:|
| Before | 17.7 to 20.6 | 6.0 to 7.3 |
| Plain sums are not sorted, and habits are added shard by shard | 14.2, 16.0 | |
| Additions that only make an account active are dropped by a bit; the rest are touched first | 14.1, 14.5 | 4.5 to 5.0 |
| Parallel sorts after the meeting, and names decoded 256 at a time | 13.0 to 15.0 | 5.1, 5.4 |

**Most sums need no merge.** A pair matters as a whole only if it has a reversal, two sums before the window, or enough in it for a wanted link. A table of loads, by a hash of the pair, finds those in three flat loops.
The merge, the spells and the links had been 31% of the search, and that table costs 10%. A bank with months of history and pairs that pay again and again will gain less, and was not measured.

**One lock had held all habits**, across a batch of cache misses. On a host that withholds a core, every thread then waits for the one that has it. Each shard now has its own. Only [whole rounds](where-the-time-goes.md) can show what that gains.

| Not kept, or not built | Why |
|---|---|
| Standing habits and links | The window moves daily, and with it every habit. A tail's pair needs its earlier days, which are all over the ledger. The leader would also have to prepare, on the cores that keep up the log. |
| `Long.compress` for the varints | A tenth of the decoding, and slow on some processors |
| Amounts unpacked afterwards, in a vectorized loop | 7% of the decoding. It waits for the chain from one sum's length to the next, so only reading two runs in turn would help. |
| No branch on a change of bin | Kept, but I had expected a third of the decoding, and it gave under a tenth. That is now the largest part, at a fifth of the search. |

At about 160 ns a pair on that machine, the search is still at three or four times its floor.

**At full size** (39b0f6ee) a speaker then took 113 CPU seconds, not the 90 that I expected. The fastest had scanned by second 27, one that lost 15% of its cores by 40, and all had sent their links by 53.
But flows ended at 81, since **the links stood behind 400 MB of pages** in the gateway's queue. No replay could have shown that. They now overtake.

**The aim of 70 s is still missed.** In one warm round at a122d068, on worse hosts, flows ended at 82 s. Scans ended between seconds 22 and 48, the last at a leader that lost 23% of its cores. The links left at about 63, and the hub answered at 81, while its first rank lost 33% and took in pages.
No span times the join there, so that round does not show what the overtaking gained. With new engines, the round before took 118 s. Flows held up neither round.
Next I would time the join, and give it to a rank that does not lead, or to threads of its own. The 15 s from the meeting to the links use under two cores.

**Watches read the cut again**, for their own links and at each hop, and a bank that is asked does so too. A reading now sorts only the wanted accounts' sums: about 5 CPU seconds on *Towns*, from 9 or 10, in single cold runs.
The hops run beside the lists' swaps. No round at full size has had a watch. By that figure each reading takes over 10 s there, so **watches can still make flows the last to end**.

**The hub's join** was replayed on 33 shuffled copies of real uploads, with 14 million links. It fell from 19 CPU seconds to 6.6, and from 10 s to 3.4 on four cores. So it was not spread over ranks.

| Change | Its part of the old profile |
|---|--:|
| Only joints, and roots that keep a branch, are sorted. Most links have no joint, and a tree's heaviest needs no sort. | 17% |
| Groups are no longer made of single links, and chords are found by an array and not a map | About 25% |
| Columns have their size at once. They had been copied for each of 81 pairs of banks. | 7% |
| Links are decoded into columns, with no object each | Most of the collector's 13% |

## Details that the manual leaves out

- **Watches.** Like payments that add up to over three times the amount count as its split, and come last, only if the account has other such amounts that explain the rest. Otherwise, or with over 16 on one day, they are a payday, and not shown.
- **A watched flow's limits.** A like amount is within three times, whole or split evenly. The flow has at most 24 further payments for each of the account's, 16 at one account, and 256 accounts in all. Another bank tells of one for every 50 of its accounts, for each asking bank, and questions that a bank passes on get what its own leave.
- **The steps of the search.** Each bank looks back from its newest booking day, ignoring stray dates. It scores its own end of each new pair, by how rare such a payment is among accounts with a similar past. The two banks of a payment swap their scores for the best ones. A payment gains from others that meet it at an account, especially if they are close in time and amount. The hub gets the best pairs, joins them into flows, and ranks those.
- **Sudden** means that a pair paid, within three days, over four times as much as in any three days before. Rarity is judged among accounts of the same kind.
- **Following a watch.** A payment is continued by one within days and in a like amount, up to two payments further on. A bank follows one for every 200 of its accounts, each watched account's largest first. At level 4, `omitted` has the account's sums with non-members. Before the first load, any account can be watched unconfirmed.
- **Watched flows** are ordered by their account's largest payment, so in an export two banks' may share a rank. One of two accounts has the shape `pair`.

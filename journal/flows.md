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

## Results

The built search, with nine banks in one process, on three seeds of the study's generator that were not used before:

| | Aim | Found, % | True, of the first 50 |
|---|--:|---|---|
| As it is | 90, and 45 true | 91, 91, 93 | 49, 49, 47 |
| A fifth of the amount | 65 | 77, 79, 75 | 47, 47, 44 |
| Five times the look-alikes | 75 | 85, 78, 82 | 48, 49, 47 |
| Busy accounts, on their own list | 35 | 57, 48, 51 | |

The first margin is thin: a seed has 100 patterns, so some seeds will fall below 90. On `Weeks.crossing` with 400,000 accounts, an earlier build found 95%, with all of the first 50 true.
The messages' bodies come to 1.9 or 2.0 bytes an account, with both lists and the table in the outcome.

**CPU.** At 400,000 accounts on a crowded machine, two warm rounds took 9.8 and 9.7 s of CPU with the search, and 8.9 and 8.0 s without. The search alone took 1.5 s once warm, and 8 to 15 s in a fresh JVM.
That is 550 ns a pair, where the streamed round's budget has 100, though a pair here has 2.5 daily sums. The profile is flat, with a fifth in decoding those sums. Nothing larger has been run, so the heap
at full size is only reckoned: about 3 GB at a bank and 1 GB at the hub, each at the first rank alone, and in neither side's estimate of its heap.

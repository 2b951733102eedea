# Where the time goes

One table for each full-size run, oldest first. Full size is nine banks, 400 million accounts and 6 billion transfers over 28 booking days, with flows on, k = 2,000, and 60,000 more transfers a second.
It runs on 32 virtual machines of four cores and 16 GiB: three voters a bank, and five at the hub. Links have 200 Mbit/s and round trips of 80 to 250 ms.
Their traffic passes through tunnels on the same cores, under BBR. Such machines can differ twofold in speed, and each figure is of one round.

## The limit: 39 s

| What cannot overlap | Seconds |
|---|--:|
| A bank's sample of 0.76 GB, on its link | 30 |
| The hub's least work, on 20 cores | 6 |
| The banks' refinement | 1 |
| Eight round trips | 2 |

## Release 0.6 (6ddab9b1): 606 s

That is a later round, and 16 times the limit. It was right: exact cuts, a Rand index of 0.9991, and all 200 rings. The first round took 852 s, and one with two killed voters and a lossy link 1,090.

| Phase ends, in seconds from the request | Half | 90% | Last | CPU s a machine | Why the last was last |
|---|--:|--:|--:|--:|---|
| Banks read and sort | 59 | 65 | 66 | 180 | A slower machine |
| Resistances | 84 | 96 | 99 | 87 | A slower machine |
| Draw, and most of the first upload | 140 | 145 | 147 | 131 | Waiting for the slowest bank's support |
| **Measurement, with 2 to 5 repairs** | 321 | 436 | 445 | **614** | More work: the most repairs |
| Table of labels, beside flows | 340 | 463 | 463 | 243 | The same banks |
| The hub merges, for the second time | 513 | 513 | 513 | 260 | Waiting for those |
| The hub solves and sends labels | 561 | 561 | 561 | 106 | Its ranks keep step |
| Banks refine | 579 | 588 | 599 | 81 | A machine that was short of memory, and read 131 GB |
| Sums, rings and publication | 606 | 606 | 606 | 17 | Waiting for that bank |

| Cores, until 436 s | Computing | The node itself | Sending | Disk | Withheld by the host | Idle | Waiting for |
|---|--:|--:|--:|--:|--:|--:|---|
| The 9 bank voters that compute | 67% | 5% | 1% | 2% | 1% | 21% | Other banks' repairs |
| The other 18 | 0% | 4% | 1% | 0% | 2% | 89% | Work, of which they get none |
| The hub's 5 | 8% | 3% | 2% | 0% | 2% | 83% | Uploads |

The round cost 17,300 CPU seconds: 12,200 in the banks' engines, 2,800 in their nodes and 2,300 at the hub. Every bank uploaded twice, so traffic was 36.6 bytes an account, and still a link was busy for only a tenth of the round.
Acknowledgments took 6 ms as a rule, 75 ms at the 99th percentile, and 1.3 s at worst. A computing voter's engine peaked at 10.3 GiB, and it read 57 GB from disk.

**What follows from it, in order.**

1. Repairs are over half of the round, and its whole tail. At a twentieth of the size they cost 8%, which is how they were missed.
2. Without them, one voter still does a bank's 800 CPU seconds while two stand idle.
3. The hub and the close take 93 s after the last merge, which alone is over twice the limit.

## The question for the second table

Faults are now mended in place and sent as patches. One full-size bank, alone in a process, needs one patch of a dozen pairs, but small runs hid 0.6's repairs too.
So, on the same machines, graph and links: does any bank still upload twice, what do measuring and repairs cost, and where is the bottleneck now? No smaller cluster has the real sizes at both ends of the links.

## Release 0.7 (808ca2f2): 364 s at best for a later round, and 546 at worst

**No bank uploaded twice.** Three of 45 samples needed a patch. Measuring fell from 614 CPU seconds a bank to 86. A patched bank took 96 to 150, the last on a starved machine, and the hub applied a patch in 0.3 s.
**The bottleneck is now the one voter that computes at the slowest bank, and after it the search for flows.**

| Round | Commit | Seconds | CPU s | Bytes an account | Patches | Most withheld from a bank's computing voter | Flows ended after the rings by | Acknowledgments in ms: typical, 99%, worst |
|---|---|--:|--:|--:|--:|--:|--:|---|
| The first | 37950653 | 319 | 11,400 | 20.3 | 0 | 5% | 25 s | 8, 82, 357 |
| Later | 37950653 | 481 | 11,100 | 20.5 | 1 | 19% | 80 s | 9, 75, 850 |
| The first after a restart | 808ca2f2 | 316 | 10,200 | 20.5 | 0 | 13% | 26 s | 13, 66, 429 |
| Later | 808ca2f2 | 546 | 11,700 | 20.6 | 2 | 29% | 91 s | 15, 112, 1,204 |
| Later | 808ca2f2 | **364** | 10,300 | 20.6 | 0 | 17% | 56 s | 17, 188, 4,753 |

All five had exact cuts. The last was scored: a Rand index of 0.9992, and all 200 rings. No fault was tried. In the second round, stacks of the hub's engine were sampled during the wait for flows.

**These virtual machines were less steady than 0.6's**, whose hosts withheld 1 to 2% of the cores. Here it was 6 to 9%, and it moved: one voter lost nothing in the third round and 29% in the fourth.
Six starved machines were replaced by empty ones, two before the first round and four before the third. Each copied its bank's 8 GB or more in about two to three minutes.
Before the last round, the fourth's starved voter was restarted, so that its bank chose another. Neither remedy gave a later round on steady machines, so **no figure shows one**. Congestion control was BBR, as before.

The tables are of the last round, which is 9.3 times the limit.

| Phase ends, in seconds from the request | Half | 90% | Last | CPU s a machine | Why the last was last |
|---|--:|--:|--:|--:|---|
| Banks read and sort | 57 | 72 | 80 | 160 | A slower machine: its host withheld 17% of its cores |
| They align | 90 | 91 | 94 | 10 | Waiting for that bank |
| Resistances | 118 | 122 | 126 | 86 | A fifth more CPU, in an engine's first round |
| Draw, and most of the upload | 173 | 178 | 185 | 129 | The slower machine |
| Measurement, with no repair | 203 | 209 | 222 | 86 | The same |
| The hub has merged, and found the components | 222 | 222 | 222 | 128 | Waiting for the last page, which came at 202 |
| Table of labels; flows go on until the labels come | 223 | 228 | 246 | 108 | The slower machine |
| The hub solves and sends labels | 256 | 256 | 256 | 82 | Its ranks keep step |
| Banks refine, beside flows | 280 | 286 | 298 | 79 | The slower machine |
| Sums and rings | 308 | 308 | 308 | 19 | Waiting for that bank |
| **The rest of the flows**, and publication | 363 | 363 | 364 | 44 | That bank's search until 332, all banks' relays until 352, the hub's join until 361 |

| Cores, until 209 s | Computing | The node itself | Sending | Disk | Withheld by the host | Idle | Waiting for |
|---|--:|--:|--:|--:|--:|--:|---|
| The 9 bank voters that compute | 58% | 8% | 2% | 1% | 5% | 23% | The slowest bank's alignment and support |
| The other 18 | 1% | 6% | 2% | 1% | 12% | 75% | Work, of which they get none |
| The hub's 5 | 12% | 4% | 2% | 0% | 4% | 76% | Uploads |

The round cost 6,600 CPU seconds in the banks' engines, 2,400 in their nodes and 1,300 at the hub. With no round, the banks' nodes used 4.3 cores for the live feed, and in this round 6.7.
A bank sent the hub 0.8 GB, which is 32 s of its link. A computing voter's engine peaked at 10.3 GiB, and it read 22 to 39 GB from disk.

**Acknowledgments were slower than under 0.6.** The typical one rose at the restart, where the build, four machines and the places of two feeders all changed. The cause was not isolated.
Once a voter was judged slow to answer, and a spare ran beside it for 5 s.

**What follows from it, in order.**

1. One voter does a bank's 730 CPU seconds, which is three minutes of its four cores, while two stand idle. [The divided bank](divided-bank.md) is the design against that.
2. **One starved voter sets the round's time, and nothing moves its work.** In the fourth round the hub waited for it alone for 143 s, while that bank's other follower had its cores.
   A rehearsal cannot choose for this: that voter had rehearsed fastest. A divided bank has twice the voters that can be slow, so it must take over a slow range, and not only a dead one.
3. **Flows ended every round**, by 25 to 91 s. They begin after the measurement, share the cores with the refinement, and then all banks wait for the slowest before they relay. They need only the cut, so an idle voter could search from the request on.
   Joining them on all of the hub's cores (60dd03b0) shortened that step from about 19 s to 13 and 9, by the hub's CPU use in single rounds.
4. From the last page to its labels the hub takes 54 s, of which rows and components are 20 and `regions` 16. That alone is over the limit. [The close](the-close.md) has the options.
5. In all three later rounds the hub's `refine` ended about a second after the slowest bank's table of labels, once after 23 s in place of 2. It seems to wait there for the earlier labels, which could leave before the table is made.

### The timeline's first trial at this size

`crosscut timeline` was compared with the nodes' logs and with counters sampled outside the product. The stages' ends agreed, apart from the 2 s that the command takes to start, and the last round's CPU seconds to 1%. It named the starved voter in each later round.

- Of nine machines, its 90% is always the last, so that column shows no tail. The table above takes the eighth.
- It counts what a host withholds as `other programs`.
- The spare that was dismissed left `names` as "not finished at bank4", in a published round.
- Its limit was 43.5 to 45.5 s, since it takes the real upload at the slowest link's best rate. Twice it had no rate for some banks.

## The question for the third table

A bank now works on [three voters, from standing tiles](divided-bank.md), and the hub works under the uploads. None of that has run at full size, or in 16 GiB.
So, on the same machines, graph and links: does a later round take at most 120 s, what does a round with nothing prepared take, and do acknowledgments keep 25 ms while all three voters compute?
Only this cluster has the real sizes, memory and disks at both ends of the links.

## The divided bank's first run: 165 s at best, and 258 at worst

**It works in 16 GiB, and halves the round, but misses 120 s.** The round is a chain with no single long link: 53 s until pairs leave, 50 s of uploads, and 60 s from the last byte.

| Round | Commit | Prepared | Engines | Seconds | CPU s | Bytes an account | Patched banks | Most withheld from a machine | Acknowledgments in ms: typical, 99%, worst |
|---|---|---|---|--:|--:|--:|--:|--:|---|
| 1 | 96ec38b1 | All | New | 258 | 10,400 | 20.6 | 1 | 35%, a speaker | 10, 104, 719 |
| 2 | 96ec38b1 | All | Warm | **165** | 8,700 | 20.8 | 2 | 19% | 11, 73, 787 |
| 3 | a123272d | The layout alone | New | 214 | 12,000 | 20.8 | 2 | 12% | 12, 66, 1,037 |
| 4 | 3eeb5936 | 15 of 18 ranges | New | Over 245 | | | | 34%, and 70% for half a minute | 14, 352, 7,074 |

The first three had exact cuts. The second was scored: a Rand index of 0.9990, and all 200 rings. The fourth was in its rings when the machines were given back, so its end was not seen.
In the first two, two followers were still preparing their second district, and Flight Recorder ran on four machines. In the second, stacks were also sampled on five.

**Hosts withheld 4 to 13% of the cores, and it moved.** A machine's loss in three minutes predicted the next three (a correlation of 0.66), and hardly those twelve minutes later (0.18).
Six that lost 15 to 45% were replaced during the load, and at least two of the new ones later lost as much. So replacing helps little, and **a round must expect two or three starved machines in 32**.

Three feeders a bank loaded it in 5 to 11 minutes. A layout took 77 to 118 s, and 150 to 230 CPU s. A district took 62 to 158 s, and 115 to 270 CPU s; its files have 2.6 GB. All ranges were ready at most five minutes after their bank's load.

The tables are of the second round, which is 4.2 times the limit.

| Phase ends, in seconds from the request | Half | 90% | Last | CPU s a machine | Why the last was last |
|---|--:|--:|--:|--:|---|
| Ranges fold | 9 | 11 | 12 | 13 | Withheld cores |
| Speakers hash and align | 26 | 27 | 27 | | Waiting for the slowest, beside flows |
| Resistances | 29 | 33 | 36 | 51 | A fifth more CPU |
| Seats reach the ranges | 32 | 35 | 40 | | Their speaker |
| Two swaps, draw and fit; pairs leave from about 53 | 66 | 73 | 74 | 67 | Its host withheld 18% |
| Measurement, and the rest of the upload | 89 | 100 | 103 | 54 | The same |
| Table of labels | 99 | 112 | 120 | 22 | The same |
| **The hub merges**, from 88 | 124 | 124 | 124 | 126 | Its host withheld 17% |
| It finds components, and solves | 144 | 144 | 144 | 40 | Its ranks keep step |
| It sends labels and holds | 154 | 155 | 155 | 22 | Withheld cores |
| Banks refine | 157 | 158 | 160 | 18 | Waiting for the holds |
| Flows, beside all this | 160 | 161 | 161 | 195 | Waiting for the slowest speaker, and the hub |
| Sums, rings and publication | 164 | 165 | 165 | 10 | |

| Cores, the whole round | Computing | The node itself | Sending | Disk | Withheld by the host | Idle | Waiting for |
|---|--:|--:|--:|--:|--:|--:|---|
| The 18 ranges | 36% | 7% | 2% | 1% | 5% | 45% | The hub, for 41 s; the peers' support, for 12 |
| The 9 speakers | 32% | 9% | 3% | 1% | 6% | 47% | The slowest bank's scan for flows |
| The hub's 5 | 29% | 6% | 3% | 0% | 5% | 53% | Uploads |

Ranges cost 4,300 CPU s, speakers 1,900, the hub's engines 1,000 and all nodes 1,600. Heaps peaked at 5.7, 4.5 and 8.7 GB, and resident memory at 9.7, 5.0 and 12.5 GiB. A range read 6.5 GB from disk.

**What follows from it, in order.**

1. **One starved speaker cost the first round about 90 s.** Its engine got 1.2 cores, and flows took them from the names. All banks waited for its alignment until 71 s, its support until 100, and its scan until 205. Names have since moved to the ranges.
2. The hub's merge takes 35 to 44 s, and begins only when every bank's far parts are in. Under the uploads its cores are 70% idle.
3. Flows took 52 s from the banks' meeting, mostly on one core.
4. Banks waited 5 s for the hub's holds. At its busiest a range uses only 2.0 to 2.6 cores in most stages.

### Why acknowledgments are slow

With no round they took 9 ms, and 66 at the 99th percentile. Each second of the first two rounds was classed by the leader and the voter that took the batch, in the first row that fits.

| Second with | Share of batches | Share of those over 25 ms | Typical, 99% in ms |
|---|--:|--:|---|
| Over 100 major faults in a node | 33% | 37% | 11, 151 |
| A tenth or more of the cores withheld | 24% | 56% | 15, 129 |
| A node's pause of 15 ms or more | 2% | 2% | 11, 56 |
| An fsync of 15 ms or more | 1% | 1% | 10, 215 |
| 3 to 10% withheld | 19% | 3% | 9, 28 |
| None of these | 22% | 1% | 8, 18 |

So a busy engine alone does little harm: beside one, the last row has 21 ms. **The faults are ours.** A range's heap and temporary files hold 9 GiB, the page cache shrinks to 5, and the mapped dictionary of accounts is evicted.
The worst seconds came when both ranges read 3 GB of the ledger for the rings' payments.

## The divided bank's second run: 141, 160 and 163 s

The question was the same, with names at the ranges, shorter flows, cheaper holds and a dictionary that is kept in the cache. **No round kept 120 s.** The best was 3.6 times the limit.
**The bottleneck is now the hub: 64 s pass from its last byte to publication.** These changes were not timed apart at this size, and the machines were other ones.

| Round | Commit | Prepared | Engines | Seconds | CPU s | Bytes an account | Patched banks | Most withheld: at a range, at the hub | Acknowledgments in ms: typical, 99%, worst |
|---|---|---|---|--:|--:|--:|--:|--:|---|
| 1, the first | 81db81e2 | All | New | 193 | 8,900 | 20.6 | 1 | 11%, 27% | 8, 50, 328 |
| 2 | 81db81e2 | All | Warm | **141** | 7,100 | 20.8 | 0 | 9%, 6% | 8, 50, 271 |
| 3 | 81db81e2 | All | Warm | **160** | 7,300 | 20.8 | 3 | 20%, 16% | 8, 80, 784 |
| 4 | 81db81e2 | All | Warm | **163** | 7,300 | 20.8 | 1 | 15%, 24% | 8, 42, 248 |
| 5, after all nodes restarted | 5dea5c94 | The layout alone | New | 210 | 10,100 | 20.8 | 1 | 12%, 27% | 10, 56, 258 |
| 6, with traces and a killed leader | 5dea5c94 | All | Warm | 164 | 8,000 | 21.2 | 1 | 13%, 33% | 10, 68, 1,368 |

All had exact cuts. The fourth was scored: a Rand index of 0.9990, and all 200 rings. Every round halted some preparation, in all but the fifth only that of second districts. No round without a layout was run, and the tail held under 20 minutes of the feed.
Four machines that lost 26 to 35% were replaced during the load, one of them twice, and none afterwards. Loading took 7 to 12 minutes a bank.

A layout took 62 to 92 s and 120 to 170 CPU s, and a district 56 to 103 s and 100 to 210 CPU s. Both followers had room for both districts.
At one each an hour, **preparing costs a bank about 12,000 CPU s a day**, which is 1.2% of its cores and 18 times its part of a round. That is arithmetic, and no day was run.

| Aim | Rounds 2 to 4 | Met |
|---|---|---|
| 78 s, and at most 120 | 141 to 163 s | No |
| 6,000 CPU s | 7,100 to 7,300, of which the nodes and the feed are 1,400 | No |
| First pairs within 15 s | About 44 to 60 s | No |
| 30 s from the last byte | About 56 to 64 s | No |
| 20 bytes an account | 20.8 | No |
| 25 ms for 99% of acknowledgments | 42 to 80 ms | No |
| 240 s with nothing prepared | 210 s in round 5, with a layout | In part |

The times of the first pairs and the last byte are read from the hub's network counters, to about 3 s. The tables are of the second round.

| Phase ends, in seconds from the request | Half | 90% | Last | CPU s a machine | Why the last was last |
|---|--:|--:|--:|--:|---|
| Ranges fold, and begin the names | 10 | 11 | 12 | 20 | A fifth more CPU |
| Resistances, beside the names | 28 | 31 | 32 | 41 | The same bank |
| Alignment and seats | 32 | 33 | 33 | | Waiting for the slowest bank's names |
| Two swaps, draw and fit; pairs leave from about 44 | 55 | 57 | 58 | 52 | It used fewer cores |
| Measurement; the last byte comes at about 77 | 73 | 74 | 75 | 37 | It began late |
| Table of labels, and the ledger's marks | 86 | 87 | 89 | 29 | Its host withheld 9% |
| **The hub merges**, from 71 | 95 | 105 | 105 | 110 | **A slower machine**: the merge cost it 101 CPU s, and the others 68 to 80 |
| Flows, beside all this | 115 | 116 | 116 | 134 | The slowest speaker, whose host withheld 20% |
| The hub finds components, and solves | 125 | 125 | 125 | 42 | Its ranks keep step |
| It sends labels and holds | 131 | 131 | 131 | 17 | |
| Banks refine | 133 | 134 | 135 | 14 | The bank whose host withheld 9% |
| The hub's exact cuts; sums, rings and publication | 140 | 141 | 141 | 21 at the hub | Banks wait for the hub |

| Cores, the whole round | Computing | The node itself | Sending | Disk | Withheld by the host | Idle | Waiting for |
|---|--:|--:|--:|--:|--:|--:|---|
| The 18 ranges | 35% | 7% | 2% | 0% | 3% | 49% | The hub, for 40 s; their other range, for 20 |
| The 9 speakers | 24% | 9% | 2% | 0% | 6% | 55% | The slowest bank's scan, and then the round's end |
| The hub's 5 | 34% | 7% | 3% | 0% | 3% | 48% | Uploads, for 71 s; their slowest rank |

Ranges cost 3,560 CPU s, speakers 1,200, the hub's engines 950 and all nodes 1,410. In the three later rounds heaps peaked at 7.5, 2.8 and 9.1 GB, and resident memory at 10.6, 3.0 and 12.9 GiB. A range read 5 to 6 GB from disk.

**What stands in the way, in order.**

1. **After the last byte the hub has 750 CPU seconds left, on 20 cores.** That alone is over 37 s. Under the uploads it uses one core in four, because the merge waits for every bank's far parts.
2. **The hub's ranks get equal work, and its machines are not equal.** One took 97 to 138 CPU s for each merge and the others 63 to 100, also in the round in which it did not lead. In rounds 2 to 4 it ended about 8 s after the next.
3. **Every bank waits for the slowest twice before any pair leaves**, at the names and at the support. In round 3 a range that lost 14% held the first pairs back by 15 s, and another that lost 20% passed its sample 14 s after the median.
   In round 4 a starved hub voter was still receiving 15 s after the others. No machine was slow enough for a takeover.
4. The link is busy for 33 s of 141. With no machine starved it still begins at 44.
5. **A new engine costs a fifth more CPU**: round 1 against round 2, though a starved hub voter also slowed it.

**Acknowledgments.** The most major faults of a node in a round fell from 203,000 to between 6,000 and 17,000. By the same classes, seconds with faults now hold 7% of the slow batches, and those with a tenth of the cores withheld 85%.
Seconds with none of the causes have half of all batches, which took 7 ms, and 18 at the 99th percentile. So hosts that give their cores might keep 25 ms, but no whole round shows it.

**A fault, and traces.** In round 6 one bank's leader was killed at 50 s and stayed down. It had another 1.1 s later. A follower searched for flows again beside its range, which ended 3 s after the rings.
The round took 164 s, like rounds 3 and 4, but a hub voter that lost a third of its cores may hide the fault's cost. No range and no hub voter was killed.

Meanwhile 480 traces of five hops were started, three a second, from the hub's site. All 2,400 alerts came, and none twice. The fifth took **2.2 s, 5.0 at the 99th percentile and 6.0 at worst**.
That includes the client's own round trips, and its polling every 0.2 s. Each leader's node grew from 2.8 to about 8 GiB of resident memory. Available memory hardly fell, so that is probably mapped files.

**Between rounds each hub voter keeps 3.5 GB of disk**, in deleted temporary files that its engine still maps. That did not grow over four rounds, and `du` does not show it.

## The questions for the fifth table

The hub now works under the uploads, banks send their first pairs sooner, slow machines are replaced within a round, and groups follow it. On the same machines, graph and links:

1. Do three later rounds in a row keep 120 s and 6,000 CPU s, and where is the bottleneck now?
2. What does a killed, paused, slowed or slow-disked range, bank leader, hub follower or hub leader cost, early and late? The bound is 60 s, with acknowledgments back within 3 s.
3. What does a round take with 1% loss under CUBIC, and what do the groups take and send?
4. On twelve more machines, what gives way first in [the month](the-month.md), at up to a quarter of its size, and is `plan` right about it?

Only such a cluster has the real sizes, memory and disks at both ends of the links.

## The third run: 148 and 154 s early, and 207, 160 and 197 s at the end

**No round kept 120 s, and none shows a gain over 141.** The best was 3.8 times the limit. Hosts withheld more of the cores as the run went on, from 5% to 12% on average, so **its builds cannot be compared by their times**.
**The bottleneck is the most starved machine, at every barrier.** One that keeps three fifths of its cores is not slow enough for a takeover, and all others wait for it.

| Round | Commit | What was special | Seconds | CPU s | Bytes an account | Most withheld: at a bank, at the hub | Acknowledgments in ms: typical, 99%, worst |
|---|---|---|--:|--:|--:|--:|---|
| 1 | 39b0f6ee | The first, with new engines | 164 | 8,800 | 20.5 | 28%, 9% | 10, 152, 1,425 |
| 2 | 39b0f6ee | Flight Recorder on five machines | **148** | 7,500 | 20.7 | 26%, 12% | 8, 52, 294 |
| 3 | 39b0f6ee | A hub follower killed in the solve | 277 | 8,700 | 21.6 | 24%, 23% | 9, 49, 223 |
| 4 | 39b0f6ee | The hub's leader killed at 55 s | 262 | 8,900 | 22.2 | 27%, 21% | 10, 60, 243 |
| 5 | 39b0f6ee | Four banks struck, and a fifth's range unprepared | 238 | 9,300 | 20.8 | 22%, 31% | 10, 657, 6,075 |
| 6 | 39b0f6ee | A hub follower at a quarter of its speed, and a range unprepared | 259 | 9,200 | 20.8 | 17%, 34% | 8, 54, 293 |
| 7 | a122d068 | New engines | 195 | 9,600 | 20.8 | 34%, 38% | 14, 129, 789 |
| 8 | a122d068 | | **154** | 7,800 | 20.9 | 24%, 33% | 13, 94, 484 |
| 9 | a122d068 | The hub's leader killed in the solve | 304 | 9,700 | 23.5 | 37%, 21% | 12, 74, 765 |
| 10 | a122d068 | 1% loss on the hub's links, under CUBIC | 226 | 9,000 | 20.9 | 32%, 19% | 12, 100, 2,774 |
| 11 | 4fb7f68e | New engines, and a range unprepared | 202 | 10,100 | 21.0 | 41%, 26% | 14, 171, 2,085 |
| 12 | 4fb7f68e | | **207** | 9,100 | 21.0 | 41%, 11% | 15, 268, 1,323 |
| 13 | 4fb7f68e | | **160** | 8,400 | 21.0 | 39%, 13% | 15, 170, 801 |
| 14 | 4fb7f68e | | **197** | 8,600 | 21.0 | 42%, 10% | 15, 141, 973 |

All were published, with exact cuts. The last was scored: a Rand index of 0.9992, and all 200 rings. Most rounds began while the last one's groups were being made, and halted them.
Three machines that lost about 40% were replaced at the start of the load. After round 8 so were the hub's leader and one range, which had lost most for several rounds. The new range was as bad, and was replaced again after round 10.
Until early in round 12, the month ran on 12 to 32 other machines, which may have shared hosts with these. Loading took 8 to 13 minutes a bank. The feed ran throughout, and gave up on a voter after 2 s.

The tables are of round 8, the fastest with the shorter close. Its first pairs left at about 42 s and its last byte came at about 88, by the hub's network counters.

| Phase ends, in seconds from the request | Half | 90% | Last | CPU s in all | Why the last was last |
|---|--:|--:|--:|--:|---|
| Ranges fold | 15 | 17 | 17 | 720 | A tenth more CPU |
| Alignment and seats, beside the resistances | 26 | 30 | 37 | | A range whose host withheld 18% |
| Resistances | 31 | 33 | 36 | 670 | The same range |
| Two swaps, draw and fit | 57 | 60 | 69 | 1,080 | The same |
| Flows, beside all this | 81 | 81 | 83 | 1,030 | All wait for the slowest |
| Measurement | 76 | 79 | 97 | 860 | The same range, which began late |
| Table of labels, and the ledger's marks | 94 | 104 | 117 | 700 | The same |
| **The hub's rows**, from 88 | 106 | 121 | 121 | 260 | **Its leader's host withheld 33%** |
| It finds components, and solves | 137 | 137 | 137 | 110 | Its ranks keep step |
| It sends labels and holds | 143 | 144 | 144 | 90 | The same leader |
| Banks refine | 145 | 146 | 149 | 120 | A range whose host withheld 23% |
| Exact cuts, rings and publication | 152 | 152 | 154 | 110 | Waiting for that range |

| Cores, the whole round | Computing | The node itself | Sending | Disk | Withheld by the host | Idle | Waiting for |
|---|--:|--:|--:|--:|--:|--:|---|
| The 18 ranges | 39% | 7% | 2% | 1% | 6% | 43% | The hub, for 43 s; the slowest bank's support |
| The 9 speakers | 18% | 10% | 3% | 1% | 10% | 55% | The round's end, once flows are done |
| The hub's 5 | 23% | 7% | 3% | 0% | 18% | 46% | Uploads, for 45 s; their slowest rank |

Ranges cost 4,430 CPU s, speakers 1,050, the hub's engines 740 and all nodes 1,610. At the ends of stages heaps held at most 6.3 GiB at a bank and 5.9 at the hub, and resident memory peaked at 10.1 and 11.0.
Free disk fell to 9.7 GB at a range and 13.8 at the hub. With about 11 GB free, most followers no longer prepared their second district.

**What stands in the way, in order.**

1. **Starved machines.** In round 12 half of the ranges had their resistances at 33 s, as in round 8, but the last at 62. So the main upload began at 75 s and not 48. That bank's measurement ended 46 s after the median, and the hub waited for it three more times.
   Ranges and ranks get equal work, and nothing moves a part of it.
2. **The hub's rows still begin with the last byte**, and take 15 to 18 s on a sound machine. One process on 16 quiet cores had needed 5 s.
3. **The ranges' CPU rose**, from 3,560 s to between 4,300 and 5,000, while the hub's fell from 950 to 740. Starved machines also count more CPU time for the same work, so how much is the code's is not known.
4. The link is still idle for the first 42 s.

From the merge's end to publication now takes 31 s, against 44 in round 2. In the last three it took 56, 46 and 70 s, of which about 29, 22 and 45 were further waits for the slowest bank: for its measurement, its earlier labels and its refinement.
Those rounds' last table of labels ended at 182, 134 and 165 s, and the median one at 124, 111 and 110.

**Faults.** [The bound of 60 s is not met](one-fault.md#at-full-size): each of the four faults at the hub cost about 100 s or more. Pauses and slow disks at the hub or a range, and all late faults at banks, were not run.

**Loss.** The lossy links still reached 189 Mbit/s or more, and the uploads took about a quarter longer. That round's tail was a starved range, which the hub awaited alone for 49 s.
Segments had 30 KB here, so this is far milder than 1% of ordinary packets. The links between banks lost nothing.

**Groups.** After round 2 they were ready at the hub in 225 s, and at all banks in 253. There were 90.7 million, of which 400,003 were listed, and they cost 994 MB, or 2.5 bytes an account. The hub's cores were 93% busy, and each voter kept 4.4 GB for them.
After round 8 the hub's leader was killed at about 80 s, and its disk was lost. They were ready in 289 s, and 318 at the banks. At 4fb7f68e, whose method differs, they were still pending at 185 s, when the machines were given back.

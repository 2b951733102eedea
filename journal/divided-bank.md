# A bank's round on three voters, from a standing graph

**Problem.** A full-size bank has 44 million accounts, 58 million ghosts and 667 million pairs. [One voter did all its work](where-the-time-goes.md), and its link carried nothing for 100 s.
Teams did not help, since each rank repeated the work by account and shipped whole arrays. The aim for a round is 78 s, and the most 120. A fault may cost 60.

**The choice.** Each follower takes half of the accounts, and the leader searches for flows. Pairs stand on disk as exact sums, in a private order that lasts.
Rates are fresh, and each half searches for slow modes alone. **By [the budget](#the-time-budget) that takes 100 to 120 s, if the hub and the close come down to 33, which misses the aim.** Only standing rates would come near it, and we have no sound guard that a real feed would pass.

This entry has the trials behind that choice, and [how the machines are seated](#the-seats). The other parts are [the standing graph](standing-graph.md), [the ledger's tail](ledger-tail.md), [names](speaker.md) and [the close](bank-close.md).

## The trials

The prototypes are e23dc4a9, 7abd017f and 79187ce3, and `lab/src/test/divided.sh` there runs them. They use the product's ledger, sampler and coder. The bank is one of nine in `feed --scattered --days 28`, with 8.5 million accounts,
10.4 million ghosts and 128 million pairs, and its peers' answers are replayed. **Full size is 5.2 times that**, by simple proportion: caches and disks will be less kind.

Each range is a process on four cores of a quiet machine with 32, and they talk over TLS on loopback. Our real machines [pay about 20 ns a byte](streamed-bank.md#teams) for their network, so *with tunnel* both ends burn 8 ns a byte more.
A figure is one warm run unless two are given. Files were in the page cache. However many ranges drew it, a sample was the same, bit for bit.

### What stands: the numbering alone, or the pairs too

| CPU s, to sorted tiles | All tiles | A third of them |
|---|--:|--:|
| Today's `read`, `rows` and `tiles`, without finding blocks | 21.4 | |
| A standing numbering: read the whole ledger, and keep the range's pairs | 15.7 | 11.0 |
| **Standing sums, and a tail of 3.7% folded in** | **3.8** | **1.8** |

The ledger is sharded by payer's id, so every range would decode all of it. The fold gave exactly the round's own tiles, with one pair in 1,000 partly reversed in the tail. Its files took 10.8 bytes a pair.
Standing weights would be smaller, but a reversal must cancel exactly, and looking up even a few thousand pairs reads most of the ledger. Not built.

**Pseudonyms need not spend the standing order.** Rows change only within a block, so they can be shuffled while the sample is coded. That cost 6.3 and 6.1 CPU s against 6.3 and 5.2, and no bytes.
We had [thought](streamed-bank.md#choices) that all pairs must be sorted anew for it.

### What ranges exchange

Seconds from the fold to the passed sample, and the MB that the first range sends:

| Ranges | Seconds | With tunnel | MB |
|---|--:|--:|--:|
| *The sampler of 0.6, with one repair* | | | |
| One | 23.7, 26.1 | | |
| Three, whole arrays | 13.6 | 19.1 | 1,008 |
| Three, halos wherever the code allows | 13.2 | 19.6 | 881 |
| *With local mends, and no repair* | | | |
| One | 15.9 | | |
| Two, whole arrays | | 18.1 | 727 |
| **Two, slow modes by districts** | **9.7** | **11.8, 12.4** | **247** |
| Three, by districts | | 10.2 | 298 |
| The same, if the leader has two cores and a sixth of the tiles | | 11.3 | 406 |
| Six, by districts | | 9.1 | 522 |

**Halos were my wrong guess.** A third of the accounts has neighbours among three quarters of the others. More important, two thirds of all bytes belong to the search for slow modes: the contracted graph, and its filter's vectors.
With the tunnel, two ranges took 8.9 s for that search, and one took 4.2.

### Districts

A *district* is a range of blocks with their ghosts. It searches for slow modes on the pairs within it, and tells the others two numbers an account.
A pair between districts is rated by its ends' ways to their bulks. All else stays bank-wide: local resistances, prices, draw, fit **and measurement**.

| More edges than with one search, at 7abd017f | 2 districts | 6 | 12 |
|---|--:|--:|--:|
| The bank above | 0.2% | 1.8% | 2.1% |
| Half of all payments leave their community; 2 million accounts | 2.5% | 31% | 36% |
| `--free-choice 0.85`; 2 million | 3.5% | 11% | 12% |

So no more than two. Districts must end between blocks: on a small bank six cost 0.5% more edges that way, and 10% when cut anywhere. The timings above had twelve; on one process, that search cost what the whole one did.
An earlier study made each range a bank of its own. With three, that cost 6 to 31% more edges, and left the error between ranges unmeasured.

**Those districts broke ε, and no measurement noticed.** I had reasoned that leaving pairs out only raises resistances. With two forced on the sampler's tests, seven cases failed, and one cut kept 4e-7 of its weight. 79187ce3 mends two holes:

- The bulks may be weakly joined. The larger is now the bank's, and the other district's accounts add the resistance between the two.
- A small weak set that the border tears can be too small on each side for the search, while its members' local resistances still count the other half. An account whose local resistance in its district is several times the bank-wide one is now rated by the former.

| With `-Ddistricts=2`, and that factor (`-Dtorn`) | None | **8** | 2 |
|---|---|---|---|
| `WeakCutsTest` | Fails | Passes | Passes |
| `RandomConsortiumTest` | Passes | Passes | Passes |
| `SparsifierTest` | Passes | Passes | Keeps too many edges |
| `MergedErrorTest` | Not run | Not run | Passes |
| More edges: 420,000 accounts, half of whose payments leave their community | 2.6% | 4.8% | 25% |
| 8 million accounts, and 15% | | | 1.4% |

**So take 8.** It rests on those tests, and on no proof. If a harder test breaks it, use 2 where under a tenth of the inner pairs cross the border.
Elsewhere both followers would then fold all tiles and run one search, and divide the rest. That takes 10 s longer.

### Other options

| Option | A round, by the budget below | Verdict |
|---|--:|---|
| Roles alone: both followers do everything up to the fit, then one codes and one measures | 112 s | No exchange, and a ready spare. But each holds all pairs, and slower machines take it to 130. |
| A third range at the leader | 99 s | 0.8 s of 12 in the trial, and then flows and names would have to be divided too |
| Slow modes from the last preparation | 86 s | Sound while no weight has fallen since. One reversal of an older payment in an hour ends that, so only made-up feeds would gain. A new account would also keep all its pairs, which dates it. |
| The same, checked by a fresh search under the upload | No gain | The chain of computing is as long as the upload |
| Send the *sure* pairs first, which are heavy by the degrees alone | 99 s, or 90 if sending is hidden | They were 21% of the bytes, for 3.6% more in all; 1% of them would not have been drawn. It needs a third layer of pages. Not built. |

## The seats

A bank's team is one seat that does everything, or a *speaker* at rank 0 with one or two *ranges*. It is divided from 20 million pairs on, at level 4, where voters have machines of their own or there are workers.
The speaker searches for flows, and hands in the result. The ranges fold, align names, sample, upload and close, and speak with other sites directly through the leader's gateway.

### What the division gains

Two banks have 3.5 million accounts and 52 million transfers each, a thirteenth of the full size, with booking dates. Each of the seven nodes is pinned to four cores of a quiet machine with 32, on loopback and one disk. A feed sends each bank 6,500 transfers a second.
Both columns fold prepared districts, so this is the division's gain alone. They ran alternately, three times each, at d43e68cc and its parent, with `-Dcrosscut.dividedPairs` set for the second. The speaker then still aligned the names, on three cores.

| | One voter | Divided |
|---|--:|--:|
| A warm round, s | 15.4, 13.7, 14.3 | **8.9, 8.4, 8.7** |
| The first after a start, with no feed | 17.0, 15.9, 15.9 | 12.9, 12.0, 11.7 |
| The leader is killed during the measurement, with no feed | 13.1, 13.7, 13.6 | 12.8, 13.2, 12.8 |
| A computing follower is killed there | 28.7, 26.7, 27.8 | 15.5, 15.0, 13.9 |
| A bank's CPU seconds in a warm round, feed included | 44 to 57 | 60 to 68 |
| Acknowledgments at the 99th percentile, in 10 s with rounds, ms | 20 to 29 | **28 to 41** |

Outside rounds that percentile was 16 to 26 ms, but about 200 in the feed's first 10 s, with either seating. **So acknowledgments miss their 25 ms while all three voters compute.** Ranges take all four cores, since both go at the slower one's pace, and a free core would cost up to a third more time.

A range sent the other 73 to 82 MB, and waited for it 0.5 to 1.5 s. Heaps peaked at 440 to 650 MB for a range and 610 for the speaker, garbage included.
With 100,000 accounts, where one engine does all, `run` took 19.7 to 20.4 s at 90f52ade, and 19.2 to 19.8 in release 0.6. That is 2% slower, and was not traced.

### Acknowledgments

The engine's collector ran at nice 0, or at -4 as root, and now runs at 5. In alternating runs of that kind, 3bfd6b6e against its parent, the median of fifteen such percentiles fell from 37 to 32 ms, and the worst from 60 to 44.
A first trial had shown 25 to 40 falling to 17 to 22, but its nodes were warming up meanwhile. Their own collectors pause for 10 to 20 ms every few seconds.

At full size the causes were others. Of the batches that took over 25 ms, 56% fell in seconds when the host withheld a tenth of the cores. Another 37% fell in seconds with over 100 major page faults in the node: a range's reading had pushed the ledger's accounts out of the cache.
A feed comes to each of their pages only about twice a minute. So while batches come and its engine works, a voter now touches all those pages every 2 s, if they are under a fifth of its memory. Locking them would need a privilege. **That change's gain has not been measured.**

### A slow range

With three of their four cores, all engines together made a round take 8.2 to 8.9 s, where it had taken 7.4 to 8.2. A range that is so slow is waited for: the other would take twice as long alone, so it takes over only from one that is under half as fast.
Moving single tiles to the faster range was not built. It needs both districts at both, and the search for slow modes is a district's.

### How the speaker and the ranges meet

| Option | Verdict |
|---|---|
| Calls from the ranges to the speaker, as first designed | No call leads into an engine. The speaker would have to keep its arrays until the end, and a new one be given the old one's arguments. Not built. |
| The speaker as a third rank of the ranges' team | Its messages are an ordered stream, so it would depend on which range had sent what. Not built. |
| **A shelf of named values at the leader** | A value is written once, by anyone, and read any number of times. |

The shelf travels as messages to another site do. So the code that lets a team outlive its leader serves it unchanged: ranges give the new leader what they had put, and confirm what they had read.
While the speaker aligned the names, 400 MB of them went that way at full size, and one speaker on a slow host held up every bank. So 5b637155 [moved names to the ranges](speaker.md), and only the result is left on the shelf.

### Faults

[Later work](one-fault.md) extends this to any number of ranges, and finds a slow one sooner.

A round has three *steps*: rates, sample and close. A step ends when the leader has all that both ranges have sent, and each has heard so from the other. Without that, a range could finish a step whose pages died with its partner, and the hub would wait for ever.

Ranges are not replayed, because they send each tile's part as it is done, in no fixed order. The one in trouble leaves, and the other builds the whole share and repeats its present step. What was sent twice has the same bytes, and crosses no link again.

| Trouble | What follows |
|---|---|
| A range dies or fails | It leaves at once. |
| It is silent, mostly stopped, or parted from the other, for 5 s | It leaves, unless both are in trouble. The hub's spares start after 2.5 s, but there a false alarm is free. |
| It keeps the other idle for 40 s more than it does not | It leaves. A range that must read the ledger is expected to be 20 to 30 s late. |
| The last range, or the speaker, is lost | Another node runs it from the start, beside a seat that it may have. |
| The leader is lost | The ranges go on, and one of their nodes runs a new speaker. |
| A range and the leader, in either order | A new attempt from the cut, since the new leader may lack what that range had sent. |

At first the survivor heard of the loss only at its next message from the other. But it may be waiting for another site's answer to a list whose other half never left, and such a round was refused with every site waiting.
My tests had struck only where the ranges next spoke with each other. Now the node tells the engine, which ends the step's waits for other sites.

The design had the survivor race the slow range, so that a false alarm would cost nothing. But the survivor cannot serve the other and run alone at once, without the heap and cores for both.

A range's messages still pass through a file, since the engine makes them faster than a network takes them, and a voter's collector would copy what waited in its heap. The file is rewound whenever all has arrived. That change was not timed.

At full size, by arithmetic, a lost follower costs 45 s in the rates, 56 in the sample and 16 in the close, and a lost leader 30. Add 15 where the survivor lacks the other district, **which breaks the limit of 60**.

### Preparation

A follower's engine prepares on half of its cores, and a round halts it. A process of its own could have been killed at once, but the engine's heap never shrinks, and two would not fit 16 GiB.
The leader prepares nothing, so that it and a follower's free cores keep up the log. After an election its districts are missing for a few minutes.

- Nothing begins until the ledger has grown no faster than under a feed for 5 s. A layout from the middle of a load would be outgrown at once.
- The first follower makes the layout, and the second does if there is still none after five minutes.
- The log names a layout *before* its files are stored. Between rounds, the store frees within a minute whatever no entry names. An entry is ignored during a round, so that every attempt has the same layout.
- Each follower prepares its own district, then the other if the disk has room, and then reads its own back into the page cache. That last step was not timed.
- A district is made again when its tail is 4% of the ledger, or an hour old. The rest before that is at least 15 times what the last work took.

### What this does not give

- **Each new layout leaves a gap** of a few minutes with no district, in which a round reads the ledger. Keeping both layouts' districts would need twice the disk. A layout lasts a week unless it wears out.
- **Workers gain little, and save no heap.** Six ranges were 1.3 times as fast as two. Beyond two, ranges need their own numbering of halos throughout the sampler. With eight, a range touched half of the accounts and a sixth of the ghosts, which would be 37% of the heap.
  They also need districts that cost weak graphs less. Workers have since got [a district each](a-district-a-worker.md).

## The time budget

This was the forecast from the trials, in seconds at full size. Figures in italics are estimates, and the others are the trials' times 5.2.

| Stage | CPU s alone | One voter | Two, with tunnel | Two, if sending is hidden |
|---|--:|--:|--:|--:|
| The cut | | *1* | *1* | *1* |
| Fold | 21 | 6 | 3 | 3 |
| Degrees, local resistances | 16 | 4 | 6 | 3 |
| Slow modes | 79 | 22 | 15 | 14 |
| Support, classes, prices | 23 | 6 | 5 | 4 |
| Their two swaps with the peers | | *4* | *4* | *4* |
| Draw | 32 | 8 | 6 | 5 |
| **The first pairs leave** | | 51 | **40** | **34** |
| Top-up, bridges, fit | 39 | 10 | 9 | 7 |
| Coding | 33 | 9 | 4 | 4 |
| Measurement | 55 | 16 | 13 | 11 |
| **The sample has passed** | 298 | 86 | **66** | **56** |
| The last byte, 0.69 GB of pages later | | 79 | **68** | **62** |
| The hub and the close, which must be brought to this | | *33* | *33* | *33* |
| **The round** | | 119 | **101** | **95** |

**Real machines are a third slower.** In [a round at full size](the-close.md#at-full-size), one voter took 104 s from its tiles to the passed sample, where this table has 79. The last two columns then become 119 and 106, so hidden sending is needed.
The hub and the close took 95 s there, without the wait for flows.

Beside this the leader spends *32* CPU s on names, which must be done by second 25, and [120 to 150 on flows](flows.md#at-full-size). Those took about 100 s in that round, beside the close and from a cold disk, before the hub could join them.
So they must begin at the request, and are nearly as long as the rest. About 45 of those CPU seconds follow the swap with the slowest bank. If they turn out longer, divide their scan by shards.
A bank then costs about 600 CPU s, so nine and the hub are a little over 6,000. The first pairs leave within 15 s only with the sure pairs.

What is left to gain is in the search for slow modes. A third of this bank's accounts lie outside all cores.

## On the stand-in

Its banks have one node each, and are not divided. `bench round --nights 1 --seed 6421`, alternately on a machine of 32 cores that ran nothing else, in seconds and CPU seconds:

| | First round | Later round |
|---|---|---|
| 6ddab9b1 | 8.48, 8.14, 8.13; 147, 146, 138 | 7.05, 7.24, 6.94; 112, 113, 105 |
| 5dea5c94 | 12.47, 8.03, 7.94; 238, 156, 154 | 6.99, 6.36, 6.39; 119, 110, 111 |

The host was short of CPU in the first run of each. **A later round is a tenth shorter, and costs as much CPU**, where the aim was half. That includes any preparation that ran beside it, which was not counted apart.

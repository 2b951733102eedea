# The cost of a load

**Problem.** A transfer with no id cost about 8 µs of CPU across a client and three voters, where a bare loop needs 0.25. The aim is 2. And `run` on the stand-in spent most of its time before the round.

All figures here are from a machine at a load of 60 to 200 on 32 cores, one run each. That inflates CPU times by a half or more, so only their ratios count.

## Numbers in the log

One bank of three voters took 59.6 million transfers among IBANs, and their mirrors, by offsets. A profile put 45% of a follower's time in looking up account ids, and 15% in decrypting them.
All three voters did the same look-ups, on the one thread that applies the log.

| Option | Verdict |
|---|---|
| The leader sorts a batch, and replicates a finished run | Not built. A batch may be refused, trimmed or repeated only as it is applied, so it would be a second way in, with its own rules. Sorting is 7% of a follower. |
| **The node that takes a batch replaces known ids by their numbers** | Chosen. It serves every kind of batch, and a new id simply stays spelled out. |

| CPU seconds | Leader | Each follower | Its apply thread and helpers | All voters |
|---|--:|--:|--:|--:|
| Before | 194 | 108, 120 | 48, 60 | 422 |
| Numbers in the log | 171 | 66, 64 | 19, 19 | 301 |
| And ciphers [optimized early](engine.md#the-compiler) | 161 | 62, 59 | 19, 19 | 282 |

The first row already had the slow ciphers, which 0.4 did not.

A number changes only at a [sweep](ids-that-leave.md). But a node may not have heard of an overrule, and its numbers would then put payments on other accounts without a sign. The watermark cannot rule that out, since a feed
may give the same key the same position in both histories. So the dictionary keeps a running digest, and a batch names the prefix that numbered it. A ledger with another prefix refuses it, and the node logs it again spelled out.
Prefixes end at powers of two below a page, so that small tests take this path too.

Shorter entries brought an old flaw to light. In `GrowthTest` a checkpoint now fell due by size at the very last entry. It kept the inputs of the merge that followed, three times the ledger, until the next write.
Such a checkpoint now waits for the merge unless entries are still coming.

What is left at a follower is merging segments (28%), applying (42%) and the log. The leader also parses, looks up and hashes, for 1.4 µs.

## `run`

- It loaded as `ingest` does, with a digest of each row in the [table of names](table-of-names.md), although its banks never see a second load. If each bank has one file, rows now go as plain batches.
  The nodes' CPU for the stand-in's load fell from about 300 s to 160; the first figure had a profiler on, and the usual compiler thresholds.
- The cluster starts as soon as the input is known to be large, while the rest is checked.

## A second pass

The full size took 12 to 18 minutes to load on machines of four cores: 3.3 µs a transfer at the leader, 1.45 at each follower and 2.2 in `feed`. **The aims of 2 µs and five minutes are still missed.**

**The roofline.** Random reads that overlap cost 9 ns each in 100 MB on this machine, and 23 ns in a mapped gigabyte. A transfer needs six at the leader and two at each voter: 0.1 to 0.3 µs.
With a bare loop's 0.25 µs at each voter that is about 1 µs, before ciphers, checksums and the log.

Each row is that part's own time, from one run. The first four are of one thread that loads 30 million transfers of one bank in nine.

| Change | Part | Before, ns a transfer | After |
|---|---|--:|--:|
| `feed` draws no amount and looks up no bank for a transfer that it drops. It finds a community by a table, and writes eight digits at once. | Making rows | 1,495 | 725 |
| Accounts are numbered 128 rows behind the parser, probes do not branch, and ids are checked by words | The request's thread | 1,192 | 768 |
| Blocks of 512 rows, where 16,384 left the cache | Applying | 447 | 320 |
| A key's only row is written straight from a few fields | Sorting and merging | 234 | 196 |
| A row's name is one block of SHA-256, with no `BigDecimal`. Plain files skip the rules for other columns. | Parsing a file with no ids | 2,830 | 1,270 |
| Names go into the table 128 at a time, with their cache misses overlapped | Applying that file | 1,450 | 1,190 |

Less of it shows with three voters and `feed` on the same four cores, where threads evict each other's data. For 51 million transfers of one bank in two, the voters went from 260 CPU seconds to 237, and `feed` from 55 to 50: **from 6.2 µs to 5.6**.

One bank's file of the stand-in took 37 CPU seconds at its only voter, and now 26. In 0.4, which kept no name for a row, it takes 23 to 24. The client needs 16 against 12, and the whole 17 s against 14. So the regression is smaller, and not gone.

| What did not help | Result |
|---|---|
| Huge pages for files of hashes, among five million ids | Look-ups took 9.4 s against 9.7 |
| Telling followers of a commit only with the next batch or heartbeat, which halves the calls of a steady feed | 7% less CPU at 60 batches a second, in cold JVMs. That is within the noise, so the log was left alone. |

**What is left** is flat. At the leader, look-ups are a quarter: about 200 ns each, over three or four files. A follower spends 40% on applying, 20% on sorting and merging, and the rest on the log, checkpoints and the compiler.

**At full size it gained little:** 660 to 1,000 s a bank, against 718 to 1,060. Look-ups were 47% of the leader there. One thread that seeks random ones among 60 million IBANs shows the same cost, far above three reads of 17 ns.
Variants ran side by side on a crowded machine, and none was kept.

| Variant | ns a look-up | Unchanged, in the same run |
|---|--:|--:|
| Files of hashes written in pieces of 2 MB, which Linux then maps as huge pages | 270 to 365 | 296 to 405 |
| That, and each page's stems in the heap | 341 to 435 | 296 to 405 |
| The places of hashes computed first, and read in a bare loop | 278 to 352 | 233 to 350 |
| That, and cells and stems fetched ahead by raw address | 211 to 292 | 233 to 350 |

So the guest's page tables, the first suspect, do not seem to be the cause. The last variant gains a fifth, but its reads are unchecked, and a mistake would crash a voter.
Not tried: a keyed hash of 97 bits beside each number, so that a look-up reads one line and no page. It would double the index.

**[Small batches](small-batches.md)** cost by the call. At 60 batches a second of 111 rows, on machines of their own, the leader needs 4.5 ms a batch and each follower 1.7. The ledger is under a quarter of that, and waking threads 15%.
Code that runs once a batch reaches the optimizing compiler only after half an hour, by the nodes' thresholds, so a short run may overstate it.

**A restart** after a kill took 6.8 and 6.7 s with 5 million transfers, and 5.2 and 4.5 s with 56 million, by `crosscut start`. A full-size bank with 740 million had a leader after 6 s.

## A third pass

A random read in a gigabyte costs 55 to 80 ns under load, even when reads overlap, and a look-up made four or five. So the cure is fewer reads.

| Option | Verdict |
|---|---|
| A long hash in the index | Not built. It adds a gigabyte to every voter's disk and doubles the merges, and an entry that a sweep has left stale would give a wrong number. |
| **A memo from a keyed print of 96 bits to the number** | Chosen. A hit reads one line. It exists only at the node that takes a bulk load, and only meanwhile. A sweep drops it, and no format changes. |

| Change | Measure | Before | After |
|---|---|--:|--:|
| The memo | ns a look-up, among 44 of 50 million IBANs, side by side | 257 to 434 | 132 to 146, once warm |
| `feed` drops another bank's transfer before it works out the accounts | Its CPU seconds for 93 million transfers | 145 | 114 |
| A node's first 50 MB are parsed one batch at a time, since threads in unoptimized code fight over its counters. Banks are found by one word. | CPU seconds of the request threads, for one bank's file of the stand-in | 12.7, 13.8 | 9.2, 9.5 |
| [A filter of names, and writing them aside](table-of-names.md#the-thread-that-applies) | Of the thread that applies that file | 8.0, 7.7 | 6.3, 6.3 |

The memo gains only a seventh of the request threads' time in the first seventh of a load, when most ids are new. Lower thresholds for the client's ciphers, and higher ones for its other code, gained nothing.

That file took 23 and 25 s on four crowded cores, against 36 and 33 before, and 33 and 20 in 0.4. Node and client together used 54 and 57 CPU seconds, against 59 and 60, and 53 and 48. The compiler is over a fifth of the node's.

**At full size a bank now loads in 517 to 646 s, so five minutes are still missed.** Look-ups in parsing are a fifth of the leader, and no method has over 6%.
Its machine is a quarter idle, and that of `feed` a fifth. The leader moves over 100 MB a second, near the 130 that a rank gets on that network, so the next step would be compressed batches.

**Tests.** `DictionaryTest`, `BatchesTest`, `KnownAccountsTest`, `OnlyLoadTest`, and every model test of the ledger, whose batches are now numbered.

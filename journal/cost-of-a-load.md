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

A number never changes within one history. But a node may not have heard of an overrule, and its numbers would then put payments on other accounts without a sign. The watermark cannot rule that out, since a feed
may give the same key the same position in both histories. So the dictionary keeps a running digest, and a batch names the prefix that numbered it. A ledger with another prefix refuses it, and the node logs it again spelled out.
Prefixes end at powers of two below a page, so that small tests take this path too.

Shorter entries brought an old flaw to light. In `GrowthTest` a checkpoint now fell due by size at the very last entry. It kept the inputs of the merge that followed, three times the ledger, until the next write.
Such a checkpoint now waits for the merge unless entries are still coming.

What is left at a follower is merging segments (28%), applying (42%) and the log. The leader also parses, looks up and hashes, for 1.4 µs.

## `run`

- It loaded as `ingest` does, with a digest of each row in the [table of names](table-of-names.md), although its banks never see a second load. If each bank has one file, rows now go as plain batches.
  The nodes' CPU for the stand-in's load fell from about 300 s to 160; the first figure had a profiler on, and the usual compiler thresholds.
- The cluster starts as soon as the input is known to be large, while the rest is checked.

**Tests.** `KnownAccountsTest`, `OnlyLoadTest`, and every model test of the ledger, whose batches are now numbered.

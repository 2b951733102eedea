# A cheaper share

**The problem.** All that a bank does beside [sampling](streamed-sample.md) cost about 240 CPU seconds at full size, and 28 on the stand-in. The aims were 90 and 6. **Both were missed by far:** a later round now costs about 200.
What did fall is what a real voter waits for: calls, [the disk](spare-memory.md), and the hub.

## Figures

One made-up bank with 44 million accounts, 58 million ghosts, 682 million pairs in twelve runs, and mirrors. It read a file in place of a voter, and its peers and hub were stubs. Old and new ran at the same time,
on four threads each, under a load of 150 on 32 cores. One run each, in CPU seconds; a second of the new code, with another option of the collector, gave the figures in brackets.

| Stage | First round: before | After | Later round: before | After | Floor |
|---|--:|--:|--:|--:|--:|
| `names` | 14 | (8) | 10 | 7 | 4 |
| `read` | 53 | (50) | 48 | 55 | 12 |
| `build` | 81 | (62) | 31 | 10 | 3 |
| `rows`, with the alignment | 50 | (54) | 46 | 56 | 12 |
| `tiles`, whose gain is [the pair file's](pairs-on-disk.md) | 23 | (15) | 23 | 14 | 6 |
| `label table` | 13 | (14) | 19 | 18 | 5 |
| `labels`, `sums` | 11 | (10) | 10 | 10 | 5 |
| `refine` | 49 | (27) | 46 | 28 | 9 |
| `rings` | 8 | (4) | 6 | 3 | 1 |
| **All** | **303** | **(245)** | **239** | **202 (194)** | **57** |
| Calls to the voter | 83,000 | 27,000 | 88,000 | 28,000 | |
| Temporary files at their peak, GB | 10.1 | 7.6 | 10.1 | 7.6 | |

The floors are arithmetic, from what simple loops cost here: 1 ns for a step within the cache, and 5 to 10 for a read outside it. Work has moved between stages, so compare `names`, `read` and `build` together.

Small banks gain less. Warm and in ns a pair, one of the stand-in went from 343 to 325 in a first round, and from 260 to 242, or 219 to 189, in a later one. The largest of nine uneven banks with UUIDs and merchants went from 370 to 360, and from 340 to 279.
As real processes on four cores, the stand-in's nine engines spent 111, 37, 28 and 24 CPU seconds on these stages in four rounds, before small shards came together. Compiling is most of the first.

On real voters of four cores, in a later round at full size with live ingest. Before is two banks at 8475a94f, and after is nine at 969bf2e5, on other machines of the same kind. It includes the gains of the pair file and of the hub.

| | Before | After |
|---|--:|--:|
| The engine's CPU seconds beside the sampler | 312, 326 | 157 to 246 |
| Seconds from the start to the sorted tiles | 69, 86 | 41 to 65 |
| Seconds from the hub's labels to the stored table | 67, 68 | 31 to 33 |

`read` still keeps only 2.3 of four cores busy there, and `rings` takes 8 s for 3 of CPU. We have not found what they wait for. The disk and the storing of labels are the suspects.

## What each change gains

The machine's speed moved by half between runs. So these are shares of a profile, or counts.

| Change | By itself |
|---|---|
| Runs are decoded in one loop, into columns. Mirrors use the same table in place of a merge. | From 15% of a small bank's later round to 11% |
| One read of a payee's state marks it as a vertex and gives a new ghost its payer's block. New payers' rows are filed apart. | Two misses a pair and two passes fewer. With the next, `build` falls by 20 s, of which `read` takes some back. |
| Accounts are sorted once their blocks are known, and carry their numbers along | Six misses an id fewer, about 3% |
| A firm account is no processor unless one cluster has most accounts, so its row is not copied. Firmness is one sum, not two. | Most of the gain in `refine`, and 2.3 GB of disk |
| A search fetches all its stretches of a shard in one call | Two thirds of the calls. On real voters `rings` had taken 15 to 18 s, at 100,000 context switches a second. |
| Small shards come many at a time | By arithmetic, about 600 calls for 1,300 on the stand-in, and a few dozen at a tiny bank |
| Ids by vertex are found while the hub solves, and each row knows its part of the table | Scans of all ids or rows after the labels have come: 1.5% |
| The number of buckets moves in steps, and a bucket with the same names gives its last labels whole | A later table costs 19 ns a pair for 27 on the stand-in, but about the same at full size |
| The hub sends labels before it measures the holds | By its logs, up to 5.5 s of waiting. Not measured. |
| Up to twice as many threads as cores read from the voter | None that we could see: on real voters `read` used 2.2 to 2.6 cores before |

## Wrong guesses

- **That a bit set is cheap.** One of 12 MB, for 102 million ids, misses the cache like an array of 400 MB: 10 to 21 ns a test, since other cores share the last level. So the state of an id is one int again.
- **That flat loops would halve `read`.** Decoding is a chain of dependent loads, and stayed near 10 ns a sum. Leaving the amounts to a vectorized loop gained nothing (18 ns a pair either way), and nor did a table a half or a quarter as large.
- **That dealing pairs to tiles suffers from its branches.** Three loops without them took 7.7% where the one took 5.6%.
- **That atomic steps were the cost of marking.** Plain stores where they are safe: 3.1% against 3.2%.

None of those trials was committed.

## What is left

The profile is flat: no method has 6%. Four scattered reads a pair, two copies of all pairs and a sort remain, and each is near its own floor but for the dealing.

| Idea | Why not yet |
|---|---|
| Deal straight from the ledger, by kept blocks, with no file of rows | About a tenth. But who is a vertex is known only after the reading, and tiles may not depend on ids that have no pair. |
| Let the compiler speculate again | Reading took 22 ns a pair for 27. It was turned off for [other reasons](compiler.md). |
| Refine only accounts that are unsettled at the start | It changes results on hard graphs |
| Read the voter's segments in the engine | [Since built](reading-the-ledger.md) |

**Teams.** With eight ranks, building sends 23 bytes a pair between them and sampling 125, where the graph in the heap sent 16 and 18, since every rank needs all numbers by account. The fullest holds 20% more than the mean, for 10%. `ShareCostTest` holds them at that.

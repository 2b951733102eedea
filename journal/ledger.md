# The ledger: exact sums whose cost follows pairs

**The problem.** A bank's transfers are its only irreplaceable data, and 6 billion edges are only 28
hours of arrivals. So disk, restart and round must follow distinct pairs. A reversal must cancel exactly,
or an account becomes a vertex through rounding. Three voters must give the same graph for a cut, and
neither a cut nor a checkpoint may hold up the one thread that applies the log.

All figures are for one bank, with the log replaced by a single apply thread, batches of 1 MB and six
clients. "Stand-in" is its first bank: 6,278,598 rows with mirrors, 5,279,062 owned pairs, 843,892
accounts. The 32 cores were shared with other work, so I compare CPU seconds. Each figure is one run.

## The shape

A small log-structured merge tree of our own: a memtable, immutable sorted segments in 256 shards, and
merges in the background. A cut is a list of segments. A checkpoint is hard links. Options that I
reasoned about and did not build:

- *A hash map of pairs in memory.* At least 24 bytes a pair, or 16 GB for an average bank at full size,
  and every cut and checkpoint would need a copy of it.
- *RocksDB.* An exact decimal sum needs a merge operator in C++, or a read before every write.
- *Doubles.* 0.1 + 0.2 − 0.3 leaves an edge of 5.6e-17, and the sum depends on when merges ran.
- *128-bit fixed point.* 18 decimals leave 20 whole digits, too few for token amounts, and every sum
  takes 16 bytes. A long with a scale, which spills into `BigDecimal`, has no such limit. The stand-in
  bank takes 49.4 MB with its account names and mirrors: 9.4 bytes an owned pair.

The voter serves a shard as its unmerged runs and the worker adds them up. That keeps a voter's cost to
a copy when it feeds a hundred workers, and means that a cut need not wait for a merge.

Voters merge at different moments, so nothing observable may depend on merging. Two things nearly did.
A pair that sums to zero can be dropped only if its count is zero too, or weights by count would differ.
And one sum may be held at different scales, so its conversion to a double must be correctly rounded.
`LedgerModelTest` runs voters with memtables of 64 and a million rows against each other.

Mirrors are summed by (paying bank, payee). A round wants only the set of payees from them, so the
foreign payer's id is dropped before it reaches the log.

## When to merge

| Policy | Merge CPU, stand-in | Disk, 977k rows | Disk, the same rows ten times | Ratio |
|---|---|---|---|---|
| Size tiers of eight alone | 0.65 s | 7.63 MB | 34.47 MB | 4.5 |
| Also merge all when the rest pass 10% of the largest | 2.42 s | 6.87 MB | 8.75 MB | 1.27 |
| The same, only if a sample of shards shows 10% repeats (kept, [now at 2%](bugs/repeats-pass-the-bound-on-disk.md)) | 0.83 s | 7.63 MB | 8.24 MB | 1.08 |

Tiers alone miss the bound of 1.3. The size ratio alone rewrites everything again and again in a bulk
load that has few repeats to gain. Sampling a few shards tells the two cases apart for 0.2 s. Part of
its lower ratio is only a larger denominator: unmerged segments have wider gaps between keys. The
variants were one-line edits of `MergePolicy` and were not committed.

A trap that I saw only on reading the log's checkpoint rule: a checkpoint flushes the memtable, that
starts a merge, and the checkpoint's links then keep the merge's inputs. An idle log never checkpoints
again, so the disk would stay doubled. `Ledger.compact` lets the idle checkpoint wait for the merge.

## Apply

I guessed 200 ns a row and measured 1,090: 0.81 million rows a second, under the target of a million.
An account look-up is three dependent cache misses (slot, offset, bytes), and a row has two.

| Version | Apply CPU | Sort and save CPU | Load |
|---|---|---|---|
| One look-up at a time, one comparison sort of the memtable (d03d50e) | 6.82 s | 2.08 s | 7.7 s |
| Look-ups staged over 256 rows, so that their misses overlap | 3.26 s | 2.26 s | not recorded |
| Also a radix sort for each shard, and huge pages (a3dac37) | 2.39 s | 0.58 s | 2.85 s |

That is 2.2 million rows a second in a 250 MB heap. Parsing costs 3.7 s in request threads, under a third
of it in the CSV library's scanner and the rest spread thin, so a hand-written scanner was not worth having.

At 30,000 rows a second, open-loop in batches of 100, with shards being decoded throughout and a checkpoint
every 6.7 s, the median acknowledgment took 0.7 to 0.8 ms. The 99th percentile was 27 and 33 ms in the two
best runs, with 58 and 82 threads wanting the 32 cores; two other runs gave 68 and 350 ms. A checkpoint
held the apply thread for 15 to 39 ms in those two, mostly on under 5 ms of CPU, so I suspect the scheduler.
These runs do not show the target of 25 ms to be met.

## The first round was ten times the second

| Reading all shards of the stand-in's cut | Wall | CPU |
|---|---|---|
| First time in a process | 0.40 s | 9.6 s |
| Second time | 0.04 s | 0.7 s |
| First time, after 0.3 s of warm-up on one thread | 0.04 to 0.07 s | 0.6 to 0.7 s |

My explanation is that 32 threads in code that is still being profiled fight over its counters; the
label table fits it, since its cold cost fell from 5.9 CPU-seconds to 1.3 with three tasks in place of
45, with little gain in wall time (0.25 s). With a warm-up (now part of the rehearsal) and twelve tasks, 363,536 labels take 0.17 s
the first time and 0.05 s by the third. So the aim of tens of milliseconds is met only when fully warm.

## Keys

A key is stored as 96 bits of its SHA-256, 64 bits of the body's, and the reply: under 30 bytes. Keys were first
held in the heap, in nine daily generations. They are now [on disk](voter-memory.md#keys), and age by
[proven time](clocks.md).

## The window

Summing destroys the times, so days are kept in separate segments and expire whole. A bank without a window
should not pay for that. The ledger learns of the window only from a logged cut, which keeps voters equal
even if their settings differ: days are kept apart until a cut says that there is no window.

Account ids do not expire. Reusing their numbers needs a deterministic sweep of every segment on every voter,
and renumbering under held cuts. I left that out, and the manual says so.

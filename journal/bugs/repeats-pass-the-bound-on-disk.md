# Unmerged repeats passed the bound on disk

**Found by** CI, where `GrowthTest` saw 1,395,896 bytes grow to 1,814,884: 1.3002 times, for a bound of 1.3.

**Cause.** Fully merged, ten times the history takes 1.243 times the disk, since sums and counts get longer. [The policy](../ledger.md#when-to-merge) left another 10% of repeats unmerged, and timing decides how many a load leaves.
CI kept no files, so the case was staged: after the test's loads, ten batches each repeated 1% of a load. The ratio rose to 1.299 after three and 1.383 after seven.
A first guess, that [compaction had yet to begin](still-disk-is-not-compacted.md), would not explain so small an excess.

**Fix.** The policy leaves 2%, and samples after each 1% of growth. The same ten batches give 1.239 to 1.271. A stricter rule for an idle ledger alone was not built: searches and checkpoints also ask it to compact, and each would pay for a sample.

**Cost.** A ledger is rewritten up to five times as often for the same repeats, by its one merging thread. 156e616c and f113c9dc alternately ran `bench round --nights 1 --seed 6421` on 32 cores:

| | Before | After |
|---|---|---|
| Load, s | 30.5, 26.5, 24.9 | 28.2, 26.6, 24.9 |
| Its CPU s | 738, 699, 663 | 741, 709, 657 |
| First round, s | 7.73, 7.62, 8.28 | 8.86, 8.34, 7.70 |
| Later round, s | 7.05, 6.39, 6.83 | 7.47, 7.07, 7.29 |

The load is as fast. By the medians the rounds are 7 to 8% slower, and the later one is slower in every pair. A feed of nothing but repeats was not timed.

**Test.** `MergePolicyTest` wants 3% of repeats merged, and failed before. `GrowthTest` is unchanged.

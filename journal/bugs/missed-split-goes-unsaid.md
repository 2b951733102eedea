# A watched flow missed a split, and did not say so

**Found by** the fixer of [a mule's other runs](other-runs-hide-a-split.md). Among over 16 like payments on one day, or beside a run of a far larger sum, a flow ended at the mule and had no `omitted`. So it read as if the money had stayed.

**Cause.** `Sequels` gave the same verdict to payments that could not be the money, and to those that could but were too many.

**Fix.** The second kind is a `Gap`, and `omitted` says that a split may be missing.

**Why the split is still not shown.** Five receipts and twenty like payments on the next day are a mule's five runs, or a firm's payday, row for row. Showing such payments was tried: wages [crowded out the money](wages-crowd-out-the-money.md) and [spent the quota](wages-spend-the-quota.md).

**Cost.** An answer tells the asking bank one more bit about an account. Flows that reach an employer have the sentence too.

**Tests.** `WatchesTest.aFlowSaysThatASplitMayBe…` and `wagesFarBeyond…`. `fiveRunsOnOneDayHideNoSplit` and `aRunOfAnUnlikeSumHidesNoSplit` show what is left.

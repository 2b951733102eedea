# A mule's runs for others hid a split

**Found by** a tester of answers. A watched account's mule split 40,000 in four. The flow showed none of the four, and had no `omitted`, if he did the same for three others that week.

**Cause.** `Sequels` divided the amount among all sixteen like payments of the next ten days, so each was four times its share.

**Fix.** From 2 to 16 of the like payments may share it, if other like receipts explain the rest. They rank below all other matches, the nearest days first. Without those conditions, wages [crowded out the money](wages-crowd-out-the-money.md) and [spent the quota](wages-spend-the-quota.md). Trying shorter spans of days would have missed runs on the same day.

**Cost.** The other runs' payments may be shown too, and use allowance and quota.

**Still open.** The split stays hidden, though [`omitted` says so](missed-split-goes-unsaid.md), among over 16 like payments on one day (`WatchesTest.fiveRunsOnOneDayHideNoSplit`), or if the other receipts are not within three times this one.

**Test.** `WatchesTest.aMulesRunsForOthersHideNoSplit`.

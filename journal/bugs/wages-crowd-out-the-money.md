# Wages crowded the money out of a watched flow

**Found by** a tester of leads, who compared two builds. A firm passed on 39,600 of 40,000 after a week, and the flow showed 16 wages instead. Of 56 generated flows, 16 lost all their true onward payments.

**Cause.** The first fix for [a mule's other runs](other-runs-hide-a-split.md) let any 2 to 16 small payments pass for a split. It also dropped the floor under a joint's points, so near days outranked a large amount.

**Fix.** Other like receipts must explain the remaining payments, and such a match ranks last. The floor is back, so the largest of the weak joints comes first. Ranking alone would not have [saved the quota](wages-spend-the-quota.md).

**Test.** `WatchesTest.wagesDoNotCrowdOutMoneyThatIsPassedOnLater`.

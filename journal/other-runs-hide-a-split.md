# A mule's runs for others hid a split

**Found by** a tester of answers. A watched account's mule split 40,000 in four. The flow showed none of the four, and had no `omitted`, if he did the same for three others that week.

**Cause.** `Sequels` divided the amount among all sixteen like payments of the next ten days, so each was four times its share.

**Fix.** Any 2 to 16 of the like payments may share it. That counts only as a rough match, and the nearest days rank first. Trying shorter spans of days would have missed runs on the same day.

**Cost.** A payroll that follows a large receipt looks the same, so a flow may show 16 of its payments. They use allowance and quota, and `omitted` says when those run out.

**Test.** `FlowsTest.aMulesRunsForOthersHideNoSplit`.

# Watches showed unlike pairs of other banks, without limit (VB5)

**Found by** a tester of the leads' fixes. Twenty watches showed 480 pairs between two other banks, of which the hub may get 18. Of those, 400 were 8.5 times the payment before.

**Cause.** `Tracing` took any joint with a positive score, which amounts ten times apart had. Only the asker had a quota.

**Fix.** An amount must be within three times the one before, or its even share. The lists' closest class, 1.12 times, would lose a mule that keeps a fifth. A bank tells each asker of one pair for every 50 of its accounts, each question's best first, and `omitted` says when that cut a flow.

**Cost.** Flows through a small bank are shorter. A bank cannot tell whose question is passed on to it, so at the last step two banks' watches can share a quota. The quota is for each asker: several together are told more than the hub, and so may one be whose questions others pass on.

**Test.** `WatchesTest.aBankShowsAWatcherNoUnlikePaymentAndNoMorePairsThanTheHubMayGet`.

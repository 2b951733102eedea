# A watched flow counted a payment twice (VB1)

**Found by** a tester of the leads' fixes. With one link over the quota, a cycle of three had four accounts, and the export said 18,000 for 9,000.

**Cause.** The far end of a link that was not followed went by its tag, and the same account by its pseudonym when the tracing reached it.

**Fix.** `Surroundings` first pairs tags with pseudonyms, from every traced link with an end at this bank. An account that is reached only between other banks still cannot be matched with an unfollowed counterparty, but then no payment is repeated.

**Test.** `WatchesTest.aWatchedCycleWithALinkOverTheQuotaHasEachPaymentOnce`.

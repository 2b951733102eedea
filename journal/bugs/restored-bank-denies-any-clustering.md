# A restored bank said that nothing had been published (RG1)

**Found by** a tester of records.

**How it showed.** A bank was restored from before the first clustering. Until the next round it answered 404, "no clustering has been published yet", with no mark.

**Cause.** Only a clustering that was found was ever marked stale. A newcomer and a bank that was cut off said the same.

**Fix.** A stale site's 404 for `latest` has `Crosscut-Stale`, and says only that this site has none. The bank's labels were lost, so it has nothing to serve.

**Cost.** None.

**Test.** `BackupTest.norDoesOneOnEmptyDisks`.

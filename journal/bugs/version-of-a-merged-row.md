# A file's delete with no version recorded none (B20)

**Found by** a tester of the ledger. After a change log with inserts, updates and deletes, an earlier export brought the deleted payments back.

**Cause.** The client sent the delete with its own, empty version.

**Fix.** It sends [the merged row](day-of-a-merged-row.md). That alone would let a higher version at the bank outrank the delete, which it does not in a batch. So the delete follows once more without a version.

**Cost.** 8 more bytes of temporary space for each line of a file with versions.

**Test.** `WithIdsTest.aDeleteWithNoVersionKeepsTheHighestAndReplacesAny`.

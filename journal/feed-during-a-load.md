# A feed stopped a load halfway (J11, B18)

**Found by** the author of the rules for names, for a feed with the file's ids, and by a tester of the ledger, for one with nothing in common.

**Cause.** A file is checked whole and then saved in batches, and feeds go on meanwhile. One may take an id of the file. And the range of account numbers by which a bank tells unrelated sources
apart grew over the accounts that the file's own first batch had brought.

**Fix.** At level 3, a bank does not apply that range to a file that it has begun to save. A row whose id was taken is set aside, all others are saved, and `ingest` fails with its line.
A batch with such a row is split, so many of them cost a few requests each.

**What stays.** The load fails although rows were saved. Both senders' rows cannot stand, the feed's is acknowledged, and corrections cannot be undone. Only making feeds wait for a load would avoid that,
and a killed load would then stop them.

**Test.** `WithIdsTest.idsThatAFeedTakesDuringALoadHoldUpNoOtherRow`.

# A feed stopped a load halfway (J11, B18)

**Found by** the author of the rules for names, for a feed with the file's ids, and by a tester of the ledger, for one with nothing in common.

**Cause.** A file is checked whole and then saved in batches, and feeds go on meanwhile. One may take an id of the file. And the range of account numbers by which a bank tells unrelated sources
apart grew over the accounts that the file's own first batch had brought.

**Fix.** At level 3, a bank does not apply that range to a file that it has begun to save. A row whose id was taken is set aside, all others are saved, and `ingest` fails with its line.
A batch with such a row is split, so many of them cost a few requests each.

**Second fix.** If the feed's row was an update or came under `Correct`, the load succeeds and that row stays, as if the load had come first.

**What stays.** After a plain conflict, the load fails although rows were saved. The feed's row is acknowledged, so the load cannot come first. Nor can it be undone: a feed may have heard that one of its rows is `repeated`, and a round may have published them.
So the feed's row would have to be held off before any bank saves.

**Tried, and not kept.** The load first sent every batch as a claim, which put a digest under each new name, and a feed's row that differed was refused. In the race the load then saved all its rows.
But 500,000 rows at two banks in one process took 6.0 to 6.6 CPU seconds for 3.6 to 3.9, in four warm pairs. And a load that was killed after its claims had the feed refused for a row that nobody had saved.
Claims that expire would bring the race back for a slow load. Today's failure loses and doubles nothing, and names its row.

**Tests.** `WithIdsTest.idsThatAFeedTakesDuringALoadHoldUpNoOtherRow`, and the two after it.

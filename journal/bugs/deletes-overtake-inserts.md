# Deletes overtook their inserts after partitions were added (G25)

**Found by** a tester of feeds. After a restore, 50 deleted payments returned.

**Cause.** Partitions were saved in no order, and a delete with no version and no saved row is forgotten.

**Fix.** Keys move only when partitions are added. So a correction with no version waits until the bank has all that is older than any partition's first record before it.
That holds between consumers too. A full merge by time was rejected, since it makes batches of one row. A key that moves between two old partitions, and is corrected
before any new one has a record, is not covered.

**Test.** `RecordsTest.aDeleteInAnAddedPartitionWaitsForItsInsert`.

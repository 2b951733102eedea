# Tombstones were dropped in silence (G19)

**Found by** a tester of feeds. Their payments stayed.

**Cause.** A null value was neither a row nor a bad record.

**Fix.** It is a dead letter. A key alone names no payment, so it cannot be applied. Tombstones do not count as bad records in a row.

**Cost.** A change stream that follows each delete with a tombstone gets a letter for each.

**Test.** `RecordsTest.noTombstoneNoLargeRecordAndNoDeletedTopicOfLettersStopsTheFeed`.

# A flag that was an object counted as paid (CA9)

**Found by** a tester of clients. `"pending": {"boolean": true}` was saved.

**Cause.** Such a field was read as empty, which a flag may be.

**Fix.** Any field that has a meaning must be a single value, or the record is a dead letter.

**Test.** `RecordsTest.aMixedTopicGivesTheSameLedgerAndLettersHoweverItIsCut`.

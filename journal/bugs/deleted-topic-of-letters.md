# A deleted topic of dead letters held up the feed (G14)

**Found by** a tester of feeds. It said that no broker answered.

**Cause.** That topic was made only once.

**Fix.** It is made whenever it is missing, and an outage of it is named.

**Test.** `RecordsTest.noTombstoneNoLargeRecordAndNoDeletedTopicOfLettersStopsTheFeed`.

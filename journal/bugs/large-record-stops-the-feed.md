# One large record stopped the feed at every start (G15)

**Found by** a tester of feeds. It had 1.5 MB, and its producer had compressed it.

**Cause.** Its letter was not compressed, and the topic had the brokers' default limit.

**Fix.** Letters are compressed, and their topic is made with a limit of 30 MB. One that still does not fit is written empty, with its reason and origin.

**Test.** `RecordsTest.noTombstoneNoLargeRecordAndNoDeletedTopicOfLettersStopsTheFeed`.

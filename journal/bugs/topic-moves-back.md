# A topic that moved back caused no stop (G20)

**Found by** a tester of feeds. 50 mirrored records counted twice.

**Cause.** Namesakes were looked for only if this topic had no offsets.

**Fix.** A start compares the id with that of the topic last read under this name.

**Test.** `HistoryTest.aFeedThatMovesBackToAnEarlierTopicStops`.

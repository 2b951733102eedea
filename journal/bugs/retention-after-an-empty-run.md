# A loss to retention was passed if the topic had been empty (G13)

**Found by** a tester of feeds. 60 of 100 records were only noted, with exit 0.

**Cause.** A start recorded nothing, so the next was a first start too.

**Fix.** A start records the topic at the bank, in a stream of its own.

**Test.** `HistoryTest.everyGapIsNamedBeforeItIsPassedThoughTheTopicWasEmpty`.

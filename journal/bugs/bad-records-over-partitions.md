# 6,000 bad records in a row caused no stop (G24)

**Found by** a tester of feeds. They were spread over 12 partitions.

**Cause.** They were counted for one partition and one process.

**Fix.** They are also counted over all partitions. Both counts are saved with the position, or each restart would pass more.

**Test.** `RecordsTest.badRecordsInARowAreCountedOverAllPartitionsAndRuns`.

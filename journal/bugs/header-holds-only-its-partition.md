# A header held up only its own partition (KC9)

**Found by** a tester of topics. A second consumer saved the new file's rows the wrong way round.

**Cause.** Other partitions were searched for a header only at the start, and only at their first record. Corrections had a like gap: they waited only where a partition had begun.

**Fix.** `Order` reads ahead in all partitions, and replaces both. A header waits for older records, bare rows wait for a header that is not younger, and a correction with no version waits for older records of its id.
Waiting for every older record would have put ordinary change streams in lockstep.

**Cost.** With several partitions, each consumer reads such a topic once more. Corrections with no version wait while any partition has no leader. Equal or wrong timestamps give no order.

**Test.** `RecordsTest.aHeaderPartsTheRowsOfAllPartitionsByTime` and `aDeleteWaitsForItsInsertInAnyPartition`.

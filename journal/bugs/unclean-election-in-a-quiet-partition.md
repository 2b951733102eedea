# An unclean election in a quiet partition was missed (G5)

**Found by** a tester of feeds. A running consumer passed 100 of 130 records.

**Cause.** It sought by bare offsets, so Kafka's client had no epoch to check.

**Fix.** The [landmark](truncated-partition-read-on.md) is checked before each saving, whatever the client has seen.

**Test.** `HistoryTest.aTruncatedPartitionStaysStoppedThoughItHasGrownAgain` has the mechanism. The election needs two brokers, and is only in the tester's script.

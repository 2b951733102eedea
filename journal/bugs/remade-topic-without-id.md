# A topic with no id that was made again was read on (G2)

**Found by** a tester of feeds. On Kafka 2.7, it lost 100 of its 150 records.

**Cause.** Its id was zeros before and after.

**Fix.** `consume` [refuses such brokers](topics-without-ids-share-offsets.md).

**Test.** The tester's script on Kafka 2.7. CI has no such broker.

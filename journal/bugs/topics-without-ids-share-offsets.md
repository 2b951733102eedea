# Topics with no ids shared one position (G1)

**Found by** a tester of feeds. On Kafka 2.7, a second topic lost 100 of its 150 records, with exit 0.

**Cause.** Kafka's client gives such topics an id of zeros, and a stream was named by the id alone.

**Fix.** `consume` refuses brokers that give no ids. Naming the stream by the topic's name would still miss a topic that is made again.

**Cost.** Kafka 2.8 is the oldest that works.

**Test.** The tester's script on Kafka 2.7. CI has no such broker.

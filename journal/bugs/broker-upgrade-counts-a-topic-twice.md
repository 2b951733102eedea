# An upgrade of the brokers made a topic count twice (G3)

**Found by** a tester of feeds. After Kafka 2.7 became 3.9, the only way on was `--new-topic`.

**Cause.** The topic got its first id, which passed for another topic.

**Fix.** Offsets that 0.5 saved under the id of zeros are carried over, if the group's committed offsets for this topic equal them. Brokers keep those by name and drop
them with the topic, so they tell it from a namesake, and from a topic that shared the position. Otherwise it asks for `--same-topic` or `--new-topic`.

**Test.** `HistoryTest.aTopicThatHadNoIdGoesOnWhereItsGroupOrItsUserSaysSo`. It was also run once with release 0.5 and both real brokers.

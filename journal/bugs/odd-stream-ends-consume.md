# An odd stream ended `consume` at every start (G18)

**Found by** a tester of feeds. A batch had named a topic's stream with the suffix `payments-0`.

**Cause.** Whatever followed the prefix was parsed as a number.

**Fix.** `Streams` takes only ids of its exact forms. A refusal at the bank would not have helped one that has such a stream.

**Test.** `HistoryTest.positionsOfTheEarlierReleaseGoOn`.

# Yen were saved as euros (G22)

**Found by** a tester of feeds. They had `currency_cd`, and their neighbours `currency`.

**Cause.** Both shared a batch, in which the bank read only `currency`.

**Fix.** Each record is [judged alone](lone-credit-in-a-topic.md).

**Test.** `RecordsTest.aMixedTopicGivesTheSameLedgerAndLettersHoweverItIsCut`.

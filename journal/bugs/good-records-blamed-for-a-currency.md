# One record in dollars made dead letters of 300 in euros (G21)

**Found by** a tester of feeds. The field was `currency_cd`.

**Cause.** The bank blames a batch's second currency.

**Fix.** Each record is [judged alone](lone-credit-in-a-topic.md), and a batch has one currency, in its header.

**Test.** `RecordsTest.aMixedTopicGivesTheSameLedgerAndLettersHoweverItIsCut`.

# Nested fields dropped payments and fixed the currency (G23)

**Found by** a tester of feeds. `settlement.status` and `merchant.currency` were read unasked.

**Cause.** Names are compared without their dots.

**Fix.** [Only declared nested fields are read](nested-field-becomes-the-id.md).

**Test.** `RecordsTest.aMixedTopicGivesTheSameLedgerAndLettersHoweverItIsCut`.

# A credit that arrived alone was saved as a payment (G9)

**Found by** a tester of feeds. `"type": "C"` was a dead letter in a backlog, and a payment in a trickle.

**Cause.** The bank judges unexplained columns by all rows of a batch, and a batch was whatever a poll brought.

**Fix.** `LoneRows` settles those verdicts for each record by itself. The bank gets only the fields that it uses, and only records with the same fields share a batch. A
one-row file was too lenient a model: its lone C passes. So any mark of a credit is refused, unless the field's name says that it is a text, a country or a grade. Fixed
columns, as `ingest` sends, were rejected, since a bank of 0.5 applies the stored profile to a stream's batches.

**Cost.** 400,000 JSON records took the consumer 14 to 15 s of CPU time, against 10 to 11 on 0.5, with all other changes of this release. On a busy machine both took 14
to 17 s in all. Records that alternate between sets of fields make smaller batches.

**Test.** `RecordsTest.aMixedTopicGivesTheSameLedgerAndLettersHoweverItIsCut`.

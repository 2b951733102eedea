# Nested ids, statuses and currencies were dropped in silence (KC2)

**Found by** a tester of topics. A feed with `transaction.id`, which 0.5 read, counted resends twice.

**Cause.** Since that path may also be a database's commit, all undeclared objects were skipped.

**Fix.** `NestedFields` asks `Layout` what such a field would be if it were flat. If it may be the payment's own and would change it, the feed stops, and names `--columns` and `--ignore`.
Otherwise it gets one note. `--columns currency=` would not do as the answer, since it also turns off the flat field of other records.

**Cost.** A field whose name means nothing to Crosscut, and anything in a list, is still not noticed.

**Test.** `RecordReaderTest`, `RecordsTest.aNestedIdStopsTheFeedUntilItIsDeclared`.

# Padded ids in Parquet counted twice (CA21)

**Found by** a tester of clients. A CSV's padding is dropped, and the same table's Parquet kept it.

**Cause.** Only accounts were checked for padding.

**Fix.** Ids are refused for it too, until they are trimmed or `--literal-ids` is given.

**Not taken.** Trimming them: a file that 0.5 saved with its padding would count again.

**Test.** `ParquetTableTest`.

# An update that came as an insert and a delete erased its payment (I2)

**Found by** a tester of input files. A Snowflake stream and a Delta overwrite each gave 0 for 1,100.

**Cause.** At equal versions the later row won, and `METADATA$ISUPDATE` was not read.

**Fix.** `FeedOrder` knows that a Delta commit and a Snowflake stream are net effects, in which a row that stays beats its delete. That holds in files and in
batches. Where a commit's two rows come in different loads, the delete is a conflict, and erases nothing. No real Snowflake or Delta was run.

**Not taken.** Doubling the version, and adding one for inserts. Versions that 0.5 stored, or that its voters read during an upgrade, would have been on another
scale.

**Test.** `ChangeFeedsTest`, `SameMeaningTest`.

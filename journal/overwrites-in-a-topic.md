# An overwritten row was lost in a topic (KE5, KE8)

**Found by** a tester of clients. An insert after its id's delete was a dead letter, and the payment was gone. In a Delta table with a `version` of its own, a commit's delete erased its insert, also in a batch.

**Cause.** A topic brought only an update's images together. And beside a row's own version, nothing read the commit.

**Fix.** `Overwrites` keeps a partition's latest inserts and deletes. An insert after its delete goes as an upsert, and a delete of its insert's commit is skipped, as it now is in a batch.
An insert with no version waits for its id's older records in other partitions. To send every insert as an upsert would have hidden each id that is used twice.

A tester of the fixes then revived a payment by sending its insert again (FE9). An insert whose position is before its delete's is no upsert.

**What stays.** An insert whose delete is in another partition, or over 10,000 offsets back, is a dead letter. A delete in a later batch still erases its commit's insert, since a bank keeps no commit. Declaring `version=_commit_version` avoids that.

**Tests.** `RecordsTest.aRowStartsAnewAfterItsDelete`, and `anInsertBeatsTheDeleteOfItsCommitInATableWithVersionsOfItsOwn` there and in `ChangeFeedsTest`.

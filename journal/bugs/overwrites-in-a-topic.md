# An overwritten row was lost in a topic (KE5, KE8)

**Found by** a tester of clients. An insert after its id's delete was a dead letter, and the payment was gone. In a Delta table with a `version` of its own, a commit's delete erased its insert, also in a batch.

**Cause.** A topic brought only an update's images together. And beside a row's own version, nothing read the commit.

**Fix.** `Overwrites` keeps a partition's latest inserts and deletes. An insert after its delete goes as an upsert, and a delete of its insert's commit is skipped, as it now is in a batch.
An insert with no version waits for its id's older records in other partitions. To send every insert as an upsert would have hidden each id that is used twice.

A tester of the fixes then revived a payment by sending its insert again (FE9). An insert whose position is before its delete's is no upsert.

**What stays.** An insert whose delete is in another partition, or over 10,000 offsets back, is a dead letter.

**Tests.** `RecordsTest.aRowStartsAnewAfterItsDelete`, and `anInsertBeatsTheDeleteOfItsCommitInATableWithVersionsOfItsOwn` there and in `ChangeFeedsTest`.

## A delete in a later batch (KG7, and the rest of KE8)

Such a delete still erased its insert. Where the commit was the version it was a conflict instead, and a tester of clients stopped a topic with those dead letters.

| The stream has | The bank now |
|---|---|
| The commit as its version | Skips a delete at its payment's version |
| A version of its own, and a commit | Keeps a trace of each insert's commit, and skips a delete of that commit |
| No version, and `METADATA$ROW_ID` | Keeps the row id of an insert that meets a payment, and skips another row's delete |
| None of these | Refuses the delete of an id that it has inserted twice, until `Correct: true` |

A commit counts only by its number, since two may share a time. The last case is ambiguous: an insert that is sent again, and then truly deleted, has the same bytes.

**My regression (FG2).** A kept row id went stale, and a true delete was skipped. Having the overwrite's delete use it up lost the payment if that came twice (FG9), and was undone. Now the insert of a row id that has been deleted sets none. Where a file brought the payment, a file may have overwritten it too, so another row's delete is refused. So it is once a file with updates has come since the insert.

**A second tester of clients (KI1, KI9, KI13)** lost 12,000 payments to one Delta overwrite in a topic. `consume` dropped `_commit_version` as unused, so the bank's traces never applied, and its own memory ends at 10,000 offsets. It now sends that column.
An insert that met no payment kept no row id, so the delete of a row from before the stream erased it. Every insert now keeps its id, at one more name. Another row's delete is then refused and not skipped, since a table that is made again has new ids.
And a batch dropped a delete that an unpaid insert had overwritten, which left the old id in place. The bank now hears of it.

**A second overwrite (FI2).** A tester of the fixes overwrote one id twice in a Snowflake topic, and the second delete erased the payment. An insert that follows a delete was sent as an upsert, so the bank noted no row id for it. Such a stream's inserts correct anyway, and now go as they are (`UpdatesTest`).

**Not taken.** The commit in place of the row's own version, since saved versions would be on another scale. And the highest commit in place of a trace for each, since a table that is made again counts from 0.

**Cost.** One more name for each insert in the second case, and for each delete in the third. In the last, a feed that has started again under new keys is asked about each delete of a row that it repeated, and a topic about each later delete of an overwritten row (FG3).

**What stays.** With no row ids, the overwrite of a row from a file or from before level 3 still loses it if its delete comes later. A stream that begins with the rows of a snapshot has the same history, and all its deletes would be refused.
A file sends neither row ids nor commits, so an overwrite's delete in a later file erases its insert (KI14). The bank gets "insert, insert, delete" under one name, as it does from a stream that repeats a snapshot's row and then deletes it. Only the row ids or commits tell them apart. Sending those would change the format of a file's batches, and was not tried.
An insert of an id that an earlier file or batch deleted is refused (KI12). "Insert, delete, insert" is also a feed that sends its first insert again, and to take that would bring back a deleted payment. Log positions would tell them apart, but a deleted name keeps neither its position nor its content.

**Tests.** `SiblingsTest`, `ChangeFeedsTest`, `RecordsTest.alsoIfTheyAreFarApart`.

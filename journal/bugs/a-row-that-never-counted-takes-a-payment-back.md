# A change of a row that never counted took a payment back (KE9)

**Found by** a tester of clients. A stream with no versions had a booked row, and a pending or failed one with the same id. Deleting the second erased the first. So did setting a pending refund to 0.

**Cause.** Both rows have one name, and an update or a delete corrects whatever stands under it.

**Fix.** A payment is pending before it is booked, so a delete that says "pending" and has no version leaves a payment standing.
Other statuses cannot be left out so, since a table with one row an id may set "cancelled" as it deletes a payment. So a failed row leaves a trace with its status (`Siblings`).
A delete is skipped if it has that status, and no update has booked that row since. One file's rows are judged alike.
A pending or failed refund leaves a trace too, and a zero that may be its own is refused, as beside a booked refund.

**My regressions (FG1, FG4).** At first the readers dropped such a delete. A tester of the changes showed that an insert after it then lost its place, in silence in a Delta file. Now the bank skips it, and a file's reader only where nothing needs it.
If the payment came in another way, or by an update beside a failed row, it may be the very row, so a batch's delete is refused until `Correct: true`.

**Files, a second time.** The same tester saw that a file's reader judged such deletes by their lines, and only then sorted by `__lsn`. It also kept a pending row's delete after any update to pending, even if a payment had come since. Both erased the payment. It now goes through a name's rows once, in the log's order.

Leaving the delete out had a cost too. An export of net changes shows a deleted row as its previous export had it, so a snapshot between the two may have booked that very row. That payment stayed in silence.
A bank does not record which file brought a row, but it does keep its latest loads. So the file is refused if such a delete meets a payment and the bank's latest file had no operations. A database's log is never asked about, since it would show the booking first.
A bank that takes plain files between a stream's pays for this with `--resume`, if that stream has such twins.

**An overwrite in a file.** Files send no row ids, so the one beside a name went stale, and the row's true delete passed for an older row's. It now has the number of files with updates beside it. If another has come since, the delete of an unknown row id is refused until `Correct: true`.

**More ways to say it (KI1 to KI7).** Another tester of clients lost the payment in these too.

| The other row | Cause | Now |
|---|---|---|
| Is deleted as `failed` in a Snowflake stream | Its inserts count as updates, and used up the trace | A net effect shows a deleted row as it last was, so any unpaid status counts as "pending" does |
| Is inserted there as pending | The same | It is left out, as in any stream. If it overwrites a payment, that one's delete says so |
| Is pending, and deleted by a flag | Only operations were asked | It is left out |
| Has failed, in a file whose update books a pending retry | The reader drops pending inserts | Its delete is refused until `--correct` |
| Fails again after its delete | An insert after a delete was an upsert | Only a payment's is |
| Is a pending refund, and its file sets it to 0 | The reader drops pending inserts | A file with such a zero is read again for them (`Zeros`). It is refused if the file or the bank has a payment with that id |

**Wrong guess.** The [marks for renames](updates-that-rename-a-payment.md) alone seemed enough. But old images and repeated rows leave spare ones, and a row that is pending with 0 leaves one for each sign.

**Cost.** One more name for each failed row and each unpaid refund of a stream. A payment's zero is refused for as long as its refund's trace is kept. Rows have further aliases, which older entries lack and so keep their rule.

**What stays.** An update to "cancelled" takes the payment back even if it is the pending twin's. Insert pending, insert booked, update cancelled is also the life of one row in a feed that writes each new state as an insert, and there it must. To refuse it would stop such a feed at every cancellation.
A failed row from an earlier file leaves no trace, and a file's delete asks for none (FG7). Its delete then looks like that of a payment which failed and was deleted between two exports.
To refuse every such delete would stop a table that sets a status as it deletes. Traces for files would be a new format, and were not tried.
A file's pending delete is still left out if a batch has booked its row, or another file with operations has come since the snapshot.
A file's reader drops rows that are not yet paid, so it misses the zero of an earlier file's pending refund, and the delete of a row that only `is_settled` calls unpaid.
A failed row that the bank refused leaves no trace either, since a refusal changes nothing (KI7). Of "insert booked, insert rejected, delete rejected" the bank has the first and the last. That is the whole life of a payment in a table that sets a status as it deletes, and there the delete must apply.
A topic's reader does see all three, but only within one run, and it does not know which of them the bank took. That was not tried.
Snowflake's insert of a failed row takes the payment back, as it must if a snapshot had that row before it was cancelled. A second payment replaces the first if it closely follows a skipped delete (KI6). A mark on such an insert, with which the bank refused it, mended a batch, but was taken out again.
`WithIdsTest.aFileHasOneOutcomeOnEveryPath` failed, since a file takes "update booked, delete pending, insert booked" as one row that is made anew. Files and batches would have to change together. A topic's reader sends the insert as an upsert, which had no mark.

**The price of deletes by flag (FI1).** A tester of the fixes had one row go from booked back to pending, and deleted it by a flag. Its payment now stays.
"Booked, pending, pending and deleted" is also a payment and its pending twin, since such a table marks no row as an insert or an update. The fix was kept: undoing it erases that payment, and a refusal would stop each of that table's exports that purges a twin.
Likewise, a pending insert no longer takes a payment back in a Snowflake stream. So with no row ids, its overwrite's delete is refused if the payment's insert came twice (FI3). An overwrite's late delete beside a pending twin has the same rows.

**Tests.** `SiblingsTest`, `PurgesTest`, `ChangeFeedsTest`. `NamesModelTest` has the rule for zeros.

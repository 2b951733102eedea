# A batch of debits was skipped as deletes

**Found by** the fixer of the same misreading in files. A batch whose column `op` had only `D` got 200, and all its rows were `skipped`.

**Cause.** A file asks its banks whether any `D` deletes a known row. A batch was parsed with no such question.

**Fix.** Before it logs such a batch, a voter decides it as a dry run, and answers 400 if no `D` names a saved row and the batch has no other operation. It first catches up with the log.
In a topic each record is judged alone, or the dead letters would depend on the batches. Refusing every undeclared `D` would have stopped feeds that write `I`, `U` and `D`.
At first a delete with a version was exempt, since it may come before its row.

**Cost.** One dry run for each such batch. A feed that deletes only rows which the bank never had must declare its column.

**Test.** `DoubtedDeletesTest`, `ChangeFeedsTest`, `RecordsTest`.

## With a version, or beside an `I`

Both exemptions lost payments in silence. A statement may have versions, and `D` and `I` may be domestic and international.

**Fix.** Neither is evidence any more. A batch shows its stream by an update, or by a `D` that names a payment, saved or in the batch.
A `D` with a version leaves a record even where it deletes nothing, so a debit's pending version or its copy would have vouched for it. `ById.meetsNoPayment` tells those apart from a delete that comes again.
Files had that fault too, and took an `R` for evidence. In a topic, a `D` in doubt now waits for older records of its id, even with a version. `--statuses D=delete` settles the doubt too.

**Cost.** A stream with an undeclared `op` is refused, with the remedy, where all of a batch's deletes are of unknown rows and it has no update.

## With a saved payment's id

A statement of debits that repeated another source's ids deleted those payments. Each has the bytes of a delete, and refusing every undeclared `D` would stop each stream that writes `I`, `U` and `D`.

**Fix.** Such a stream has also sent an insert or an update. A source's batches leave a trace of that at the bank, and a file with operations says so in its note. With neither, a text that has only `D` is refused until its column is declared.

**Cost.** An undeclared stream is asked if its first text has only deletes, or if it goes over from files to batches with one. Payments from before level 3, and files of earlier releases, left no trace, so they are taken for a stream's. At first they were not, which stopped a feed at its upgrade (FG6).

**What stays.** A source that sends both a stream and statements under one undeclared `op` cannot be told apart.

# A batch of debits was skipped as deletes

**Found by** the fixer of the same misreading in files. A batch whose column `op` had only `D` got 200, and all its rows were `skipped`.

**Cause.** A file asks its banks whether any `D` deletes a known row. A batch was parsed with no such question.

**Fix.** Before it logs such a batch, a voter decides it as a dry run, and answers 400 if no `D` names a saved row and the batch has no other operation. It first catches up with the log.
In a topic each record is judged alone, or the dead letters would depend on the batches. Refusing every undeclared `D` would have stopped feeds that write `I`, `U` and `D`.
A delete with a version is exempt, since it may come before its row. So debits that also have a column `version` are still skipped.

**Cost.** One dry run for each such batch. A feed that deletes only rows which the bank never had must declare its column.

**Test.** `GuardsTest.debitsThatPassForDeletesAreRefusedAsInAFile` and `deletesThatShowWhatTheyAreNeedNoDeclaration`.

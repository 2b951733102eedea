# A skipped batch and its second sending both counted after a restore (RB1)

**Found by** the fixer of RB1, from reading.

**How it showed.** A profile skipped rows with no ids. It was put right, and they were sent again under a new key. All that came after the backup. After a restore the runbook declared today's profile first, so both batches were saved.

**Cause.** Only keys name such rows, and the receipt that said "skipped" was lost.

**Fix.** While a loss is open, the rows of a source that has been declared since are also known by their content. A batch that has only such known rows is refused until its sender says that they are further payments.
A batch that merely shares a standing order with another is taken.

**Cost.** A name for each such row, and a refusal of a truly equal batch in that time. It waits for level 3. A second sending that was mixed with new rows is not noticed.

**Tests.** `RecoveryTest`, `AfterALossTest`.

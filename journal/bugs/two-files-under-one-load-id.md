# Two files under one load id lost their common rows (B21)

**Found by** a tester of the ledger. The second file's standing order was left out, also under `--as-new`.

**Cause.** A row was claimed for the load id, whatever the file.

**Fix.** Another file under a used id is a load of its own. If it has a row in common with saved ones, it is refused until `--resume` or `--as-new`.
Refusing every reuse would have stopped jobs whose files never overlap.

**Tests.** `WithoutIdsTest.aLoadIdOfAnotherFileHidesNoRows` and `JobStory`.

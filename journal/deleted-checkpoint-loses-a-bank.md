# A deleted checkpoint cost a bank the rows that it still held

**Found by** a tester of the operator's tools.

**How it showed.** `log/checkpoints` was deleted under a bank's only voter. It went on saving, and its trouble said to restart it. That restart, or else its next checkpoint, erased all 5,000 rows.

**Cause.** The next checkpoint compared its files with those of the last, and failed. Any failure reloads the disk, which empties the ledger first, and the log behind the lost checkpoint was long gone.

**Fix.** A voter looks for its latest checkpoint's files every second, and takes a new one at once if any is gone. A checkpoint no longer needs the one before.

**Cost.** One `stat` a file each second. A voter that is stopped within that second has lost the checkpoint, as if it had been deleted afterwards.

**Test.** `UnreadableFilesTest.aSitesOnlyVoterMakesAgainACheckpointThatIsDeletedWhileItRuns`, which failed before.

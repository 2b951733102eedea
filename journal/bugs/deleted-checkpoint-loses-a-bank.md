# A deleted checkpoint cost a bank the rows that it still held

**Found by** a tester of the operator's tools.

**How it showed.** `log/checkpoints` was deleted under a bank's only voter. It went on saving, and its trouble said to restart it. That restart, or else its next checkpoint, erased all 5,000 rows.

**Cause.** The next checkpoint compared its files with those of the last, and failed. Any failure reloads the disk, which empties the ledger first, and the log behind the lost checkpoint was long gone.

**Fix.** A voter looks for its latest checkpoint's files every second, and takes a new one at once if any is gone. A checkpoint no longer needs the one before.

**Cost.** One `stat` a file each second. A voter that is stopped within that second has lost the checkpoint, as if it had been deleted afterwards.

**Test.** `UnreadableFilesTest.aSitesOnlyVoterMakesAgainACheckpointThatIsDeletedWhileItRuns`, which failed before.

## The same loss, a second time

That fix treated the symptom. If the folder was deleted *while* a checkpoint was written, the checkpoint failed first, and the reload emptied the ledger: 3 million
acknowledged transfers, three times of three. The cause was that a reload restored the machine before it had looked at what the disk held. So every path that
deletes or resets stored state was gone through.

| Path | Before | Now |
|---|---|---|
| A reload, after any failure | Emptied the machine first | Reads the disk first. If the machine has applied more, it is saved as a new checkpoint |
| That cannot be done, or the machine has thrown | | The machine is left alone until a survey finds a voter with as much, and the save is tried every 5 s |
| No voter has as much, as when the whole folder is gone | Emptied | The state is written to `set-aside-entry-N`, which can take the folder's place |
| A stop within a second of the deletion | Lost | A stop saves a checkpoint that is missing |
| A start that is refused for a lost checkpoint | Said that nothing was changed, and had restored the empty state | Does not call the machine |
| An overrule past damage | Deleted the damaged files, and all log after them | Keeps hard links in `set-aside-*` |
| A repair without an overrule | Deletes the damaged files | The same: the survey has just shown that another voter has all of it |
| Purging the log, sweeping older checkpoints | After a newer checkpoint is durable | The same |

`Custody` is now the only caller of `Machine.restore`. One trap: after a failed sync the machine's files read back from the cache and never reach the disk, which is why a
failed checkpoint reloads at all. A save after such a failure therefore copies each file, where it would link it.

**Left.** A process that is killed between the deletion and the save has no way back: the machine's own files have no manifest, and its newest rows are in memory.

**Tests.** `LastCopyTest`.

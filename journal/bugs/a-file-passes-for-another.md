# An old file passed for new, and a new one for old (KG1, KG2, KG3)

**Found by** a tester of clients. After a bank joined, an earlier file was loaded again, as the runbook says. It undid later updates, or was refused even under `--resume` if a row had been corrected.
And a small change file was refused as an earlier one that had the same effect, or dropped under `--resume`.

**Cause.** A load is known by a digest of its rows. That of a row with an id changed when its non-member joined. And it had no operation, status word or position.

**Fix.** A load's note has a second digest, of all but the rows' banks, which counts only once the members have changed. A digest "as if the bank had joined" would have missed a newcomer that was a BIC before, and changed that of every earlier load.
Updates and deletes add their position, their status and whether they delete. That made earlier loads unknown (FG5), so their notes are also compared without it.

**Cost.** One more digest a row with an id, which was not timed. A file that is exported again with other positions, such as a new `ts_ms`, is a new file.

**What stays.** Notes from before this fix lack the second digest. Two change files with the same bytes are one load.

**Tests.** `OlderChangesTest`.

# Three voters were rolled back unnoticed (P15)

**Found by** a tester of restores.

**How it showed.** The hub had heard the bank after the snapshot, but not of its later batch. A round had 1,493 of 1,993 transfers.

**Cause.** Only the leader's folder had a growing age, so only a lone voter could compare its own with a watermark's.

**Fix.** Each voter takes the highest age of all every second. A watermark also carries one that a majority, and every voter in reach, has on its disk. If no voter has that age, the log has gone back.
Comparing the old leader's age alone would have taken one replaced disk for a loss.

**Cost.** Each of a bank's voters syncs a small file every second, as the leader did.

**Test.** `AfterALossTest`.

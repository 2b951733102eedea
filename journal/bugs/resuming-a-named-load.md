# Resuming a named load left out its rest (B19)

**Found by** a tester of the ledger. A payroll equal to last month's was loaded under a `--load-id`, killed, and run again with `--resume`. It exited 0 and added nothing.

**Cause.** `--resume` cancelled the load id, so the rest was compared with last month's rows.

**Fix.** `Past` finds the load by its rows and its id at any of the file's banks, and the run goes on as that one began. If no bank has heard of it, a new load id and `--resume` say opposite things of an undated file, which is refused.

Going on is wrong if a later, grown file has saved the rest meanwhile. That case is a doubt again. And where a bank has forgotten old names, `--resume` would skip all the rest of an undated file, so it is refused.

**Tests.** `WithoutIdsTest.aNamedLoadIsResumedAsItBeganThoughItsFileHasGrown` and `JobStory`.

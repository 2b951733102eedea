# A named load counted twice after it had been resumed (B7)

**Found by** a tester of the ledger. After `--load-id X --resume`, the same file with `--load-id X` saved every row again.

**Cause.** The first run recorded nothing under X, but left a note that switched off the check for overlapping nights.

**Fix.** A load is always recorded with its id and with what its user said of equal rows, also if it adds nothing. A later run keeps that choice.

**Cost.** A resumed file that adds nothing writes one batch at each bank.

**Tests.** `WithoutIdsTest.anIdForEachNightDoublesNoOverlapUnasked` and `JobStory`.

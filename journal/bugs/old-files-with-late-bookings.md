# A file of 0.4 with a late booking was saved again (P5)

**Found by** a tester of upgrades: 2,501 transfers for 1,501 under `--as-new`.

**Cause.** The late row moved the old first and last rows apart.

**Fix.** [The search](old-files-with-failed-rows.md) ignores their distance.

**Test.** `OldFilesTest`.

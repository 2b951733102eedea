# A file of 0.4 was saved again after an admission (P16)

**Found by** a tester of upgrades: 2,515 transfers for 1,500 under `--as-new`.

**Cause.** Rows with the newcomer now counted into the distance between the old file's ends.

**Fix.** [The search](old-files-with-failed-rows.md) ignores members and distance. The file is refused until the old rows are taken out, since the bank cannot compare them.

**Test.** `OldFilesTest`.

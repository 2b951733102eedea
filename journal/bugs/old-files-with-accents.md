# A file of 0.3 with a decomposed accent was saved again (P8)

**Found by** a tester of upgrades: 2,000 transfers for 1,000 under `--as-new`.

**Cause.** The search hashed ids in today's spelling, and 0.3 had hashed them as written.

**Fix.** [The search](old-files-with-failed-rows.md) tries both spellings of each account.

**Test.** `OldFilesTest`.

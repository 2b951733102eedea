# A changeover on a half-loaded day saved that half again (P9)

**Found by** a tester of upgrades: 1,750 transfers for 1,500.

**Cause.** `ingest` did not search for old files under `--changeover`.

**Fix.** [The search](old-files-with-failed-rows.md) runs for every new file. It passes over old files that end before the changeover.

**Test.** `OldFilesTest`.

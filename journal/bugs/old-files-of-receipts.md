# A file of receipts from 0.4 was saved again (P7)

**Found by** a tester of upgrades: 986 mirrors for 493, with no option.

**Cause.** A bank checks no mirror against old rows, and `ingest` searched only under `--as-new` or `--disjoint-from`.

**Fix.** [The search](old-files-with-failed-rows.md) runs for every new file.

**Test.** `OldFilesTest`.

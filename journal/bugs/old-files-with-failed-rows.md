# A file of 0.4 with a failed row was saved again (P4)

**Found by** a tester of upgrades: 1,999 transfers for 1,000 under `--as-new`.

**Cause.** A bank knows only the first and last transfer of such a file, and their distance. The search counted today's payments, and 0.4 had counted every row.

**Fix.** `OldFileSearch` tries every row as it is written, and ignores the distance. Both ends refuse the file. One end does if it is booked on a day that the old file had, by the dates in 0.4's note,
or else no later than the old load.

**Why not either end.** A bank has two ends for each old night, and any that is a standing order would refuse next month's file.

**Cost.** While a bank remembers such files, `ingest` reads each new file twice.

**Test.** `OldFilesTest`.

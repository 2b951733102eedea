# A file ignored the default source's profile (B22)

**Found by** a tester of the ledger. The same bytes counted twice, as a batch and as a file, since each took another column for the id.

**Cause.** `ingest` saved rows under the source `default`, but read a profile only if `--source` was given.

**Fix.** It always reads the profile, and says so. A file for all banks does not wait for a bank that is down, which it may have no rows for. So once the file is read, the banks that it does go to are asked again.

**Cost.** Up to three small requests a bank, and some seconds while one is down.

**Test.** `FilesTest.theDefaultProfileIsThatOfAFileWithNoSource`.

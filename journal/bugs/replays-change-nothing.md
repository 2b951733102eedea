# A replay stored no key, and fixed the currency (S3, F17)

**Found by** a tester of saved data (S3) and a tester of files (F17).

**How it showed.** A batch whose rows its load already had got 200, but its key stayed unused: the reply changed as the load went on,
and another body was saved under the key. A replay with `Currency: JPY` saved no row, yet fixed the currency for good.

**Cause.** `LedgerState.apply` had one path for "known", which stored no key and learnt all that the batch said.

**Fix.** Every 200 stores its key. The record is filed under the present position, so it is kept for its own week, and carries the
position of the reply. A replay learns only that its rows are part of the load that it names. While the log is full, only a stored key is
answered without it. Entries are now of version 3, and those of version 2 replay by the old rules: 0.3 may have acknowledged the
other body, and voters that checkpoint at different places must agree.

**Tests.** `ProvenanceTest`: `theKeyOfRowsThatALoadHasIsKeptForItsOwnWeek`, `aReplayFixesNoCurrency` and
`entriesOfTheThirdReleaseReplayAsTheyDidThere`.

**Cost.** With a full disk, rows that a load has get 503 under a new key.

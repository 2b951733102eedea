# An open transaction hid the backlog (CA11)

**Found by** a tester of clients. `--once` exited 0 with 10 of 210 records, and the lag was 0.

**Cause.** The last stable offset passed for the end.

**Fix.** Both go by the high watermark. `--once` names the transaction, and waits for it.

**Test.** `RecordsTest.aRunToTheEndWaitsForAnOpenTransaction`.

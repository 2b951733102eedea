# A feed's note broke every later `ingest` (R6)

**Found by** a tester of serving. After one batch with `Load: night-1 1 1 file1:payments.csv`, every `ingest` to that bank failed.

**Cause.** `ingest` took any note with its own prefix for its own, and decoding it threw.

**Fix.** A note that does not decode is another program's, like any other.

**Test.** `LoadsTest.aFeedsNoteIsNeverTakenForOurs`.

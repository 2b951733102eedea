# A restored audit log gave its numbers again (P13)

**Found by** a tester of upkeep.

**How it showed.** A collector that read by `after=` got 0 of 11 new lines, and never saw `accept_loss`.

**Cause.** The trail went on from the backup's last line.

**Fix.** A restore has it go on from 100 numbers for each millisecond since 1970, which no trail has reached. An `after` beyond the last number gets 409.

**Cost.** A voter with an empty disk still begins at 1. Its collector gets that 409 only if it asks before the new trail has passed its place.

**Test.** `AuditTrailTest`.

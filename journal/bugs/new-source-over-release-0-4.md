# A new source doubled the rows of release 0.4 (P6)

**Found by** a tester of upgrades. A dated batch gave 2,000 for 1,000.

**Cause.** Converted rows are undated, and a batch was checked only against its own day.

**Fix.** They stop a source that has not sent in that way before, until it has a changeover.

**Test.** `GuardsTest.anEarlierReleasesRowsStopANewSourceAndAFeedsChangesOfThem`.

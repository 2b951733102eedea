# The wait for a lost clerk came and went

**Found by** a tester of records, who read the [change that brought pledges](a-clerk-leaves-with-its-change.md).

**How it showed.** A clerk was lost just after its pledge, the hub restarted, and all asked for the clerk's removal. The trouble that names `promote --without` showed in 48 of 60 looks.

**Cause.** Banks told their pledges only during a poll. A pledge stopped the motion, that ended the poll, and the hub forgot the pledge and opened another. The first test passed because its hub still had the clerk's own last word.

**Fix.** A bank that has motions also tells its open pledges between polls.

**Cost.** Some 50 bytes in such a bank's heartbeats.

**Test.** `FormerMembersTest.aLeaderThatNeverHeardThatClerkTellsOfTheWaitWithoutABreak`, which failed before.

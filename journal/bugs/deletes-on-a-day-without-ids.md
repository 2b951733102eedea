# Deletes passed on a day that had no ids (CA3)

**Found by** a tester of clients. They got 200, and the payments stayed.

**Cause.** Only payments were checked against other ways.

**Fix.** So is any row that may undo one.

**Test.** `GuardsTest.aDeleteOnADayThatHasNoIdsIsRefused`.

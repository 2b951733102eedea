# A correction restarted an undated row's window (CA14)

**Found by** a tester of clients. A payment outlived the reversal that cancelled it.

**Cause.** The new version went to today's bin.

**Fix.** It goes to its original's. The test had the right name and asserted the opposite.

**Test.** `CountingByIdTest.aCorrectionLeavesTheWindowWithItsOriginal`.

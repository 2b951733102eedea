# A rolling export was refused after a join (CB2)

**Found by** a tester of the fixes. Its shared day was unchanged.

**Cause.** Since [receipts count in a day](non-member-standing-orders.md), those that had become mirrors were among the saved rows and not the common ones.

**Fix.** They are among both until they have moved.

**Test.** `GuardsTest.aDayStillGrowsAfterItsReceiptsHaveBecomeMirrors`.

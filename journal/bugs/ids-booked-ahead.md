# An id outlived its last transfer (B26)

**Found by** a tester of the ledger. After a corrected slip in the year it would have stayed until 2072.

**Cause.** Accounts were marked in coarse groups of days ahead, and never unmarked.

**Fix.** `AccountsAhead` counts the rows of each account in each bin that is two days ahead or more. A set of bits for each day would not fit the heap.

**Limit.** Beyond 4,096 accounts a bin or 131,072 in all, and for rows from before level 3, the groups remain.

**Test.** `GuardsTest.theIdOfARowThatIsBookedAheadLeavesWithItsOwnLastTransfer`.

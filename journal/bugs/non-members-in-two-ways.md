# Payments with non-members counted twice if they came in two ways (B14)

**Found by** a tester of the ledger. A feed with ids and an export without gave 20 for 10.

**Cause.** Ways were recorded and checked for owned rows only.

**Fix.** They are recorded for these too, apart. The two kinds stand in each other's way only if a bank has joined or left between, so a separate file of non-members' payments is not refused.

**Limit.** Release 0.5 left no record of a day that had only such rows.

**Test.** `GuardsTest.paymentsWithNonMembersStandInEachOthersWayAndInThatOfANewcomersOnly`.

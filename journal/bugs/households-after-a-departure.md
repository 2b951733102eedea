# Households became rings when a bank left (M4)

**Found by** a tester of joins and departures. 20 of 20 were said to keep all their money.

**Cause.** Rounds dropped the pairs with that bank, and nothing added them to the totals with non-members.

**Fix.** `NonMembers` reads those pairs and mirrors for the watched accounts, and nets them with later reversals. Nothing stored changes, so it needs no level and mends earlier departures too.

**Cost.** One search of each shard's mirrors in a round. Income from that bank is known only if its mirrors were sent.

**Test.** `HouseholdsTest.paymentsWithABankThatHasLeftAreWithANonMember`.

# Screening each member took a round past its bound (VD4)

**Found by** a tester of the leads' fixes. With 60,000 households, a round that 0.5 publishes at 88% of the bound was refused.

**Cause.** The hub spelled out each member's tally, 0, 1, 2 and so on, at two bytes each.

**Fix.** At level 3 the list has only the rows. Below it, the hub still screens 32 groups a place.

**Test.** `HouseholdsTest.norDoManyTimesMoreHouseholds…` allows one byte a member, both ways together.

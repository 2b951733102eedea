# A family was listed as a ring without its earner (VD1)

**Found by** a tester of the [fix for bystanders](bystander-takes-a-ring-off-the-list.md). Of 100 families of five with one salary, 85 were listed. Release 0.5 lists none.

**Cause.** The earner was dropped as a bystander, and the other four kept enough of their money to qualify. An existing test had shown this, and I wrongly changed it to fit. It is as it was again.

**Fix.** What is left of a group counts only if its members pay each other three times [what they exchange with the others](small-payment-unlists-a-ring.md). A ring passes the same money on, and a family spends what the earner pays in.

**Cost.** A ring is still not listed if a member with mostly outside money brings over a third of what circulates. In the sums, that is a family.

**Test.** `HouseholdsTest.aFamilyIsNoRingWithoutItsEarnerEither`.

# A bystander or a crowd of households took a ring off the list (J15)

**Found by** the author of the [screen for households](../households.md), who listed both cases as left.

**How it showed.** One account with a large income from non-members paid into a ring of six, and the ring was not listed. Nor was a small ring beside 14,000 households.

**Cause.** The hub asked what each *group* leaks, and only for 32 groups a place. So it could only drop a group whole, and never saw the rest.

**Fix.** It asks for each member of every group. Where a group fails, it searches its members again, without those that have most of their money outside, for [a part in which money circulates](family-listed-without-its-earner.md). The messages keep their form, so a bank of 0.5 answers them.
Asking for a group's nested parts was the first idea. It fails when the bystander's payment is as large as the ring's own, since no nested part is then the ring.

**Cost.** The hub learns a coarse total for each screened pseudonym, where it learned one for each group and bank. A bank no longer learns which screened accounts are together. Each member has its own sum on the wire.

**Tests.** `HouseholdsTest.aBystander…` and `norDoManyTimesMoreHouseholds…`.

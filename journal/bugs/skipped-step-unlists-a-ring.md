# Five payments of 10 took a ring off the list (LE3)

**Found by** a tester of [the fix for small payers](small-payer-unlists-a-ring.md), which caused it. The ring also had one large bystander, and a member that cashed out.

**Cause.** To save passes over all heavy edges, the search dropped 5 accounts and then 7. Five left the large bystander in, and seven took the member too.

**Fix.** `Bystanders` gives each group a graph of its own, and drops one account at a time.

**Cost.** Up to 256 searches of one group's edges, and no more passes over all. Not timed by itself.

**Test.** `HouseholdsTest.norDoesALargePayerBesideAnyNumberOfSmallOnes`, which lost 4 rings of 20.

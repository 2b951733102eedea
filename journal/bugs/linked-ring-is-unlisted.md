# A bystander of one ring took another off the list (VE7)

**Found by** a tester of rounds' answers, with two rings that paid each other once, and a rich payer at each.

**Cause.** The second search of a group ended at its first part that qualified. Here that was before the other ring's bystander had been dropped.

**Fix.** The search goes on, and keeps every part that meets no earlier one. A part also replaces its own pieces. The [cost](small-payer-unlists-a-ring.md) is a few more passes.

**Test.** `HouseholdsTest.norDoesTheBystanderOfALinkedRing`. Its first form passed on the old code, as its rings also paid into a town.

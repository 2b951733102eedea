# A bystander's payment of 100 unlisted a ring (VD7)

**Found by** a tester of the leads' fixes. The ring kept 83% of its money.

**Cause.** The rule against families weighed all that the rest of a group leaks.

**Fix.** It weighs only what the rest exchanges with the group's other members. No cost.

**Test.** `HouseholdsTest.aBystander…`.

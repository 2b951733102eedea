# A bystander still unlisted a ring that cashes out (VD3)

**Found by** a tester of the leads' fixes. Two of the ring's own members had most of their money outside.

**Cause.** The second search dropped all such members at once.

**Fix.** `Bystanders` drops the leakiest first, and more only while no part qualifies. That costs the hub a few more passes over its heavy edges.

**Test.** `HouseholdsTest.aBystander…`, whose ring now cashes out.

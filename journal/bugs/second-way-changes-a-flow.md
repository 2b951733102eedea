# A second way to an account changed a watched flow (VD6)

**Found by** a tester of the leads' fixes. A dismissed flow came back with one joined and one left, though it had the same accounts.

**Cause.** A distant account went by the least hash of the pairs that lead to it, and a new pair had a lesser one.

**Fix.** It keeps the name that it had, while that pair still leads to it. If only other pairs do, it still counts as replaced: telling that apart needs a lasting pseudonym for the account.

**Test.** `WatchesTest.aSecondWayToADistantAccountChangesNoMember`.

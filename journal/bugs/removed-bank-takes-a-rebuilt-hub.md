# A removed bank took a rebuilt hub (M13)

**Found by** a tester of members and takeovers.

**How it showed.** A founder that had been removed while cut off reached the emptied hub first. On its old word the hub removed the real member, and published.

**Cause.** An empty hub goes by its settings, and decided before it had heard the others.

**Fix.** A lone word needs a [muster](parted-banks-remove-each-other.md) on this very log, since its last overrule. So a restored hub waits too, and one that was only restarted does not.
No hub changes the members while a bank in reach has a clustering, number or change that it lacks. Two removed banks that are a majority of an empty hub's list still pass for the consortium: that is just how a lost third bank looks.

**Cost.** One entry in the hub's log for each epoch and change of members.

**Test.** `LostSitesTest`.

# A directive is dated by the bank's own clock (N9)

**Found by** a tester of rounds.

**How it showed.** A bank's only voter was paused while the hub refused a round. On waking it served reads without the stale mark.

**Cause.** It took directives that had lain in its socket for news. The same could hide a publication.

**Fix.** A directive echoes the bank's newest report that the hub has heard. It lifts the mark only if that report is under 6 s old.

**Test.** `BrokenLinksTest.directivesThatLayInAPausedBanksSocketDoNotLiftTheMark`.

**Cost.** About 20 bytes a heartbeat, and a bank's new leader is marked for one more round trip.

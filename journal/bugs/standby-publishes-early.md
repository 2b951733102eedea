# The standby called a running round published (M16)

**Found by** a tester of members and takeovers.

**How it showed.** A bank on a slow link served the older clustering unmarked after the standby had said `published`.

**Cause.** The standby records a round as soon as it has one bank's copy.

**Fix.** A hub that does not publish calls the round running until its copy has the final figures. A new publisher appends those once each bank serves the round, has left, or has lost its labels.

**Cost.** The standby says `published` a moment after the hub, or after its promotion if the hub is lost just then.

**Test.** `LostSitesTest`.

# A restart while a dead voter was being replaced stopped the site (RA2)

**Found by** a tester of the core.

**How it showed.** One voter of three was dead, and a fourth was added. A follower then restarted, and three sound voters of four waited for good.

**Cause.** A starting voter had to hear a leader, which two of four cannot keep. Before the fourth counts, a learner ended all bonds.

**Fix.** The leader is needed because it may still count what the starting voter acknowledged. One that has stepped down counts nothing, and nor does the starting voter's own earlier process. A whole voter that knows either now says so, in the form that 0.5 reads too.
Three voters also make bonds beside a learner, to which teaching promises nothing.

**Cost.** None.

**Test.** `VoterChangeTest`. The simulation's `A_BOND_IS_KEPT` now lets a bound voter teach a learner, but not vote with it.

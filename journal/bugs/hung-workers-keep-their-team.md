# A round was refused for hung workers, although the voter could compute it

**Found by** a tester of the core, who hung the disks of all six workers of a bank with one voter.

**Cause.** A team ends early only for a node that is worth leaving, and one that had been passed over was not: that was meant for a node taken as a last resort.
But a node that held one rank could also fail as another's spare. From then on its own rank never ended the team, and the round was refused after 180 s.

**Fix.** What counts is whether the node had been passed over when it got the seat. No cost. Workers' disks are not probed, so the status shows nothing while rounds succeed without them.

**Test.** `StillnessTest.soDoesOneWhoseNodeHasSinceFailedAsAnotherRanksSpare`.

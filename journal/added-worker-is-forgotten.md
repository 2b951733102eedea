# A restart made a voter forget a worker that was down (T4, OA4)

**Found by** a tester of privacy and monitoring: the dead worker's series left `crosscut_node_up`, so its alert ended. A tester of operators' tools then saw the level rise past such a worker, which was shut out.

**Cause.** Workers from `add-workers` were known only from their greetings, which a dead one does not repeat.

**Fix.** Voters keep them in the file `workers`. 0.5 ignores that file, so it needs no level.

**What is left.** 0.5 wrote no such file. So an added worker that is down while a site's only voter is upgraded from 0.5 is still overlooked. And one that is silent for ten minutes still counts as having left.

**Cost.** A small write when the workers change.

**Test.** `MembersTest.aVoterThatRestartsStillKnowsAWorkerThatHadJoined`.

# A restart made a voter forget a worker that was down (T4, OA4)

**Found by** a tester of privacy and monitoring: the dead worker's series left `crosscut_node_up`, so its alert ended. A tester of operators' tools then saw the level rise past such a worker, which was shut out.

**Cause.** Workers from `add-workers` were known only from their greetings, which a dead one does not repeat.

**Fix.** Voters keep them in the file `workers`. 0.5 ignores that file, so it needs no level.

**What is left.** 0.5 wrote no such file. By reading, even a running worker could be overlooked, since it greets only after 3 s without orders. So on real hosts a voter raises no site from level 2 in its first 15 s.
An added worker that is down for longer while a site's only voter is upgraded from 0.5 is still overlooked: that voter's disk and settings are the same as if the worker had never been added. And one that is silent for ten minutes still counts as having left.

**Cost.** A small write when the workers change.

**Test.** `MembersTest.aVoterThatRestartsStillKnowsAWorkerThatHadJoined`. `soDoesOneThatIsUpgraded` has what is left, as a known bug.

# Tests that failed on a crowded machine

**Found by** runs of all tests at a load of 130 to 250 on 32 cores.

| Test | Cause | Fix |
|---|---|---|
| `FaultRunTest`: a round's cuts were said to lack acknowledged batches | The checker was wrong. The request had timed out, so it took the end of the round before as its time. After a lost hub that was seen 5 s later than the request. | It dates no round later than its last request. The recorded run then passes, and an independent check found the rule as strict wherever the old one was right. |
| `LineageTest` and `RecoveryTest`: even a new site elected nobody | Five tests should run at once, but the pool began another for each that blocked, up to 4,000 threads. | The pool is capped at five. At a load of 250 some still fail, with elections of 200 ms. |
| `LargeRoundTest`: no rank fetched from a porter | An upload now waits for its allowance, and meanwhile the leader's lane takes its first body. The test's uploads had little else, so only a later round that sent them again used a porter. | Running it last only hid that. A lane now takes a message from the queue only when it may send it (`MailTest`), and the test passes by itself again. |
| `PlantedHangsTest`: a rank that was held for 75 s broke no rule | A hang must also outlast ten usual rounds, and those took over 7.5 s. | The test caps the other rounds' stated times at 6 s, counts the 75 s from when the rank is held, and checks that a round after the first is called hung, but not beside slow ones. A first version also restated the held round, and a reviewer found that weaker. |
| `ChangingNodesTest`: one read of 32,422 got 503 | The checker was wrong. The node had been told to stop 30 ms before, and said so. Silence would have passed. | A 503 is allowed from a node that is restarted, until its next process is launched. `PlantedRepliesTest` shows that a later one is caught. |
| `FaultRunTest`: a round was turned away with no fault at a site that the reply names | The hub's disks were lost, and a bank whose disks had failed had just elected a leader. The hub heard it, but had yet to be answered, and its reply named no bank. Any new leader of a bank passes through that state. | The reply names the banks that the hub waits for. They travel in the leader's bulletin, where 0.5 ignores them. `LostSitesTest.aHubThatHearsAllBanksButMayOpenNoRoundSaysForWhomItWaits` stages it. The checker is unchanged. |
| `FaultRunTest`: a first round was called hung after 67 s | It was starved, and published after 103 s, where later rounds took 7. Its stages changed every few seconds, with the first rank on a core for about a fifth of the time. Ranks ran in `SCHED_IDLE`, so other work on the machine came first. | A round now [keeps a share of its cores](../tests-in-lanes.md#a-round-starved-beside-any-busy-process). To restart the clock at each stage would pass a round that goes in circles. |
| `RollingUpgradeTest`: a node with replaced jars seemed to have published round 2 | The test was wrong. The bank's only node took so long to start that round 1 was refused, and the test's first round was number 2. Starting the node 20 s late fails in the same way. | It checks that the latest clustering is the one from before the jars were replaced, and passes with that late start. |

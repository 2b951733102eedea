# Slow disks elected nobody

S11, found by a tester of saved data: with syncs of 500 ms, three running voters had no leader after 60 s.

**Cause.** A vote took two syncs, and a candidate waited a fixed 850 ms.

**Fix.** A vote takes one sync: losing its file's name is an old disk, which the survey covers. `ElectionPace` lengthens the timeouts by the slowest
vote seen, up to 4.25 s, until a leader has lasted. Plain doubling was rejected, since split votes on fast disks would pay for it. Ratis has no call to change
its timeouts, so two fields are set by reflection.

**A paused voter passed for a slow disk.** A check of the traffic bound paused each new leader of the hub in turn, and the hub was then leaderless for 10 s. A paused voter
answered the call for its vote when it woke, and that delay lengthened the next elections. The first guess, a copy of a checkpoint that blocks, was wrong: that copy came
after the wait. A vote now counts only if nobody was elected without it. In one run of 30 pauses the longest gap was then 5 s. `ElectionPaceTest` has it.

**Test.** `SlowVotersTest.electionsLengthenUntilVotesArriveInTime`, which also guards those fields.

**Cost.** A survey must outwait the longest election. So a voter of five that starts while another is down waits 11 s, not 2.5 s.

[Our own core](../own-core.md#the-design) needs no pace and no reflection. `ElectionTest.slowDisksStillElectALeader` has the case now.

# Slow disks elected nobody

S11, found by a tester of saved data: with syncs of 500 ms, three running voters had no leader after 60 s.

**Cause.** A vote took two syncs, and a candidate waited a fixed 850 ms.

**Fix.** A vote takes one sync: losing its file's name is an old disk, which the survey covers. `ElectionPace` lengthens the timeouts by the slowest
vote seen, up to 4.25 s, until a leader has lasted. Plain doubling was rejected, since split votes on fast disks would pay for it. Ratis has no call to change
its timeouts, so two fields are set by reflection.

**Test.** `SlowVotersTest.electionsLengthenUntilVotesArriveInTime`, which also guards those fields.

**Cost.** A survey must outwait the longest election. So a voter of five that starts while another is down waits 11 s, not 2.5 s.

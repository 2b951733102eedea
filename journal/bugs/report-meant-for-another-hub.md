# An emptied hub gave a round's number again

**Found by** a run of 27,515 new seeds of `MembersTest`. Seeds 204409, 217343 and 219985 failed alike, for two causes.

**204409.** A bank's report from before round 1 was delayed, and reached the hub after that had lost its disks. The hub took it for news, and opened round 1 again.
A round now opens only once each bank's leader has echoed a stamp of this very leader. Stamps were readings of a clock that a successor on the same machine shares, so each tenure's now begin at a number of its own.
A bank of release 0.5 echoes nothing, and is believed as before.

**217343 and 219985** were the simulation's fault. It delays log entries by up to 2.5 s, and put the old hub's request into the new, empty log. No entry outlasts all processes and disks, so it now drops those.
I took all three for the first kind, until seed 426631 failed with that fix in place: the request's time was from before the loss.

**Cost.** A round that is asked for just after a change of leader waits for one more round trip.

**Test.** `LostSitesTest.anEmptiedHubOpensNoRoundOnReportsThatWereMeantForItsForerunner`.

# With one of three voters down, restarting a second stops the site

K19, a known issue that a tester of saved data reproduced. It stays, because no rule on the voters' disks and messages can end it safely.

Take voters A, B and C. A runs throughout, C is silent, and B has just started. Two histories lead there.

1. C died. B was killed, and started on its own disk.
2. At the same moment as B's death in the first, a snapshot was taken of its disk, and A was cut off. B and C elected C, and acknowledged a batch. C died, and B was
   started on the snapshot.

A has heard the same in both, and B's disk has the same bytes. So A and B act alike in both. If they go on in the first, they go on in the second, and give the
batch's place to another entry, although C's disk is intact. That breaks the promise that an old disk loses nothing. A lease does not help: B's pledge to A ends
sooner than a process restarts.

Evidence from outside could narrow it. A clean stop could be noted on the disk and at A, and a killed process could leave its position in the machine's memory. Neither
covers a power cut, and neither was built. A voter of a bank can now tell a copied folder from its own, but not a snapshot that was rolled back in
place, which is what the second history uses. Nor is a refused connection proof that B died at once, since a firewall gives the same. Five voters outlast a restart beside a dead one, and `overrule` ends the wait at three.

`RecoveryTest.aRestartBesideADeadVoterStopsNothing` shows it.

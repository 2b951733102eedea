# Four voters of five wait for the fifth (H10)

**Found by** a tester of the log. All five were killed, and four came back on their disks. The runbook said that each must hear "three others of five".

**Why they must wait.** Take two histories, after each of which A, B, C and D start, and E is silent.

1. All five are killed.
2. At that moment only C and D are killed, and snapshots are taken of A and B. A, B and E acknowledge a batch, and are killed. A and B are started on their snapshots.

The four disks have the same bytes in both. In the second, most disks are intact and E has the batch, so it must not be lost. Going on would lose it.

So nothing was changed but the runbook. An empty voter under the fifth name ends the wait, and so does `overrule`.

# After a restore, the advised `--resume` refused a lost file (FD5)

**Found by** a tester of feeds. Tuesday's change file was loaded before Monday's lost one. Monday's was refused with the advice `--resume`, and then again as a conflict, since Tuesday's had updated one of its inserts.

**Cause.** Only in a batch did an insert that met such an update count as a question of order.

**Fix.** It does in a file too. The first refusal is for the order, and under `--resume` the insert is left out as the older row. A batch sets the row back instead, but then the later one must come again.

**Cost.** Until the loss is accepted, `--resume` also leaves out another payment under an id that was updated since the restore.

**Its advice lost a correction (OE2),** as a tester of restores found. "Again with `--resume`" was read as in place of `--correct`, and the row then passed for such an insert. Without that option the two have the same bytes, so the advice now says to keep it.

**Test.** `RecoveryTest.aLostFileWhoseInsertALaterOneHasUpdatedLoadsAsItsRefusalAdvises`.

# A replay after a restore counted rows twice (RB1)

**Found by** a tester of the core's fixes.

**How it showed.** Rows without ids were skipped, and then saved under a new profile and a new key, all before the backup. After the restore the first batch, sent again, was saved too: 2,000 transfers for 1,500.

**Cause.** The fix of OA2 read a replayed batch again under any later profile. Its dry run cannot see that another key has saved rows without ids.

**Fix.** A receipt from before the leap of positions stands. A later batch without ids is read again only if the bank has saved nothing since; otherwise it gets 409, with advice.
Deleting the second reading would have brought OA2 back, where the disk is lost before a watermark tells of the profile.

**Cost.** Of several misread batches without ids, only the first is mended by itself. Below level 3 there is no leap, so the backup's batch gets the 409 too, until the loss is accepted.
If both keys were first used after the backup, the bank knows neither, and saves both under the newer profile.

**Test.** `AfterALossTest.aNewSourceStopsNoOtherAndAReplayCountsNoRowTwice`.

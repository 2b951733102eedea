# A replay after a restore undoes a newer update (OA1)

**Found by** a tester of the operator's tools. **It is still open.**

**How it showed.** A feed with no versions went on after a restore, and changed a payment to 300. The lost batches were then sent again, with the older change to 200, and the clustering had 200.

**Cause.** Such updates have no order but that of their arrival, and a restored bank cannot tell a lost batch from a new one. Its watermark names only the last lost key.

**What was done.** The runbook now stops the feeds first, and lets them go on after the replay.

Two fixes were weighed, and neither was built.

| Option | Why not |
|---|---|
| Apply a known key's updates again while a loss is open | It helps only if the newer batch is sent a second time, and lets a late retry undo a later batch |
| Refuse updates while a loss is open, unless a header marks them as sent again | It would work, but every documented way of sending them again would need that header |

**Test.** `AfterALossTest`, as a known bug.

# Senders as witnesses

**The problem.** A bank whose running disks are rolled back looks like one that was paused. Other sites keep its watermark once a second, so what it acknowledged in the last second, or while cut off, was lost with a healthy status
([the proof](bugs/a-restored-bank-is-in-doubt.md#what-cannot-be-fixed)). Only the sender knows of those batches.

Only the last option was built.

| Option | Verdict |
|---|---|
| The sender compares positions | A rolled-back log gives the same positions again, and other senders may have taken it past them. |
| It returns its last key and position, in the clear | Any holder of an ingest token could then stop a bank's rounds, and a folder that is used for a new cluster would do so by mistake. |
| The bank refuses the next batch | `consume` would stop, and the bank itself would still join rounds. |
| **It returns a sealed watermark, and the bank logs the loss** | The sites' own seal, entry and way on serve, so it needs no level. |

A receipt names the log's last loss, as a site's watermark does. So a sender that returns after `accept-loss` is told, and opens no second loss. Any voter gives receipts, and only a leader has a settled age, so a receipt's is the clock's.
That matters only when a bank is rolled back to before an earlier loss.

It is a header, since the same key must give the same body. A batch costs one AES-GCM seal, one opening and one look-up of a key. At a follower that has yet to apply the sender's last batch it also costs a call to the leader.

A sender forgets a receipt that the bank lacks, but not after a 503, when the loss may not be logged yet.

**What is left.** A round between the rollback and that sender's next batch is published without the lost rows. A sender that returns no receipt shows nothing, nor does one whose folder was rolled back with the bank.
A receipt is compared by its key for a week, and after that only by the count of rows.

## Found by its tester

A bank that had yet to examine its own past told the sender, and left the logging to that examination. But a copy of what a crash left is cleared of doubt by the hub's older watermark, and the sender had by then dropped its receipt.
Three voters that were rolled back so went on with rounds. Such a bank now logs the receipt itself. A sender also dropped its receipt at a 503, and now keeps it.

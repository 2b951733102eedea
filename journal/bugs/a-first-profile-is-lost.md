# A restored bank read a batch without its source's first profile (OC2)

**Found by** a tester of the runbook.

**How it showed.** `default` was first declared after the backup. Before the bank had reached the hub, a batch got 200 with all rows skipped. Declaring the profile and sending it again saved nothing.

**Cause.** Only sources that had a profile in the backup waited for the hub, and a receipt from before the leap passed for the backup's.

**Fix.** A batch also waits if it has a minus, or any column that a profile may explain. Plain batches are still taken by a restored bank that is cut off.

**Test.** `RecoveryTest`.

# A start on empty disks erased the count of lost rows (OA3)

**Found by** a tester of the operator's tools.

**How it showed.** After the restore that followed, a bank that had had 1,700 rows said "It had at least 0 rows, and has 1,000".

**Cause.** The empty log's watermarks replaced the one with the true count.

**Fix.** While a loss is open, watermarks carry over the rows, position and profiles of the one that was lacked.

**Cost.** 24 bytes of each watermark.

**Test.** `AfterALossTest`.

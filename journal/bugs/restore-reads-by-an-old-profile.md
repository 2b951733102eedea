# A restored bank read batches by the backup's profile (OA2)

**Found by** a tester of the operator's tools.

**How it showed.** A status had been declared a payment after the backup. Its batch, sent again, got 200 with all rows skipped, and its key then kept it out: 500 of 1,000 transfers.

**Cause.** Profiles go back with the log, and nothing knew that they had changed.

**Fix.** A watermark has a digest of the profiles. While a loss is open and they differ from it, a source's batches get 503 until it is declared again.

I had thought that enough, but the tester's script loses the disk within a second of the declaration, before any watermark. So while a loss is open, a batch with skipped rows is also read once more after a new declaration,
if a dry run shows that no row would be saved twice. A change in that last second which alters anything but what is skipped is not noticed.

**Cost.** Until a restored bank has heard the hub, sources with a profile wait. Below level 3 only the same profiles, or `accept-loss`, end the refusal.

**Test.** `AfterALossTest`.

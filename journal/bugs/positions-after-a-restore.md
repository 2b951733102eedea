# A restored bank gave positions twice (RA3)

**Found by** a tester of the core.

**How it showed.** A new batch got a position far below the bank's cut in the served clustering, which did not have it.

**Cause.** A position was the log's index, which goes on from the backup's.

**Fix.** At level 3, each loss is followed by an entry that makes positions leap at least 100 million past the log's own and the lost watermark's (`Positions`).
A batch that is saved before the bank has heard the hub still gets a low position.

**Cost.** Positions have gaps.

**Test.** `AfterALossTest`.

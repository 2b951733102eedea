# `export` waited 30 minutes for a paused voter (F22)

**Found by** a tester of files. **Cause.** A download had one limit for the whole body, which had to fit the largest.

**Fix.** The limit is gone. A download is given up when nothing has arrived for a request's timeout, and goes to the next voter.

**Cost.** None. **Test.** `SiteClientTest`.

The checker of clients' records then met an export with no `finished_at` and no `bytes.observed`. The hub was down, and the first bank had failed just as the round ended.
The figures now come from any bank that has them (`ExportTest`).

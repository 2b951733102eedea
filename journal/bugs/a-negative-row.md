# A row of negative length

**Found by** `EarlyUploadTest`, once. In one warm JVM, three cases in a row failed in `RowBatch.select`, which tried to copy −192 pairs while a bank sampled its rows for a layout.

**Not explained.** The code reads and writes one array of starts in place, and by our reading cannot do that. It did not recur in five runs of that class, nor in 1.7 million random batches that were stored, read and thinned in six JVMs.
That it lasted for three cases suggests one wrong compilation, as [this JDK has had before](../engine.md). Nothing was changed, since no cure could be shown to work.

The rows in question only guide the layout, and the fault ended the round with an error.

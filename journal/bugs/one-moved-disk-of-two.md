# One moved disk of two counted as a loss (H11)

**Found by** a tester of the log.

**How it showed.** The bank showed `lost_data`, though its other voter had run throughout.

**Cause.** `Origins` wanted a majority of original folders.

**Fix.** It is enough that every majority has one.

**Cost.** None.

**Test.** `AfterALossTest`.

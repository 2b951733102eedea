# Damaged Parquet could load (Y5)

**Found by** reading the code. PyArrow writes no page checksums unless asked, so a flipped bit can change an amount.

**Cause.** Only checksums that exist were verified, and the manual promised more.

**Fix.** An amount that is stored as an integer or a double must lie within the range that the footer gives for its group. No reader can see any other flip in
such a file, so the load says that checksums are absent, and how to write them.

**Test.** `ParquetTableTest`, on a file from PyArrow.

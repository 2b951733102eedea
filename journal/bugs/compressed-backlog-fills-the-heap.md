# A compressed backlog filled the heap (G16)

**Found by** a tester of feeds. 120,000 records of 6 KB ended `consume`.

**Cause.** A poll took 100,000 records, and Kafka's limits count compressed bytes. Each unused field was kept as a string.

**Fix.** `Fetcher` takes 16 at a time, up to 48 MB unpacked. Unused fields are dropped.

**Test.** `RecordsTest.aCompressedBacklogIsFetchedByItsUnpackedSize`.

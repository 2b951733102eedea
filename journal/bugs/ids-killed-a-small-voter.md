# A load with ids killed a voter of 96 MiB (B17)

**Found by** a tester of the ledger. One `ingest` of 900,000 rows ended in `OutOfMemoryError`.

**Cause.** The memtables and the room for batches in progress ignored the heap.

**Fix.** Both follow it: below 512 MiB the memtables shrink, and large batches wait their turn for a 24th of the heap.

**First try.** That voter then lived through eight batches of 4 MB at once, of new rows and of corrections, and died under batches of 176,516 tiny receipts.
So the parser also estimates what one batch will take, and refuses it beyond half the heap.

**Test.** `SmallHeapTest.theLeastHeapServesThemAll`.

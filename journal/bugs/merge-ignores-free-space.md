# A merge ignored the free space

C7, found by a tester of disk faults: with 20 MiB free, a voter rewrote its whole ledger.

**Cause.** `PairStore` never asked for room.

**Fix.** A merge waits until its inputs would fit again with 64 MiB to spare, and is tried at the next write. Rows that are already logged are still saved, a few
megabytes at a time, since they would otherwise stay on the heap.

**Test.** `MergeRoomTest`.

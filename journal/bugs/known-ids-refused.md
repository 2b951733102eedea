# At the heap's limit, a batch with no new id was refused (K23)

**Found by** reading the journal. Once ids filled their share of the heap, every new batch got 503, though transfers between known accounts go to the disk.

**Cause.** The log asked whether the ledger was full, and did not show it the entry.

**Fix.** At the limit, the voter that takes a batch and the leader each look its ids up. A batch with a new one goes into an entry apart, so that its refusal
takes no other with it. Keys and loads still add a little, so all batches stop 4 MiB before a voter could no longer hold its ledger.

**Cost.** Up to three look-ups of each row, only at the limit. **Test.** `SmallHeapTest`.

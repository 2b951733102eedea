# A bank that had had a loss could not read its own checkpoint (RB4)

**Found by** a tester of the core's fixes, at the second restore in a record under faults. The voter exited, saying that its data was in a newer format. No release had this bug.

**Cause.** The fix for rows that 0.2 erased gave the stored loss a method `isErasure`. The JSON library wrote it as a field, which the strict reader of stored state refuses.

**Fix.** The method is marked as no field. It was the only new one of its kind in stored state. This costs nothing.

**Test.** `StoredLossTest`.

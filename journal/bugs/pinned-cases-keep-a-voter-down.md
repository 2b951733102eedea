# Pinned cases kept a voter down (V17)

**Found by** a tester of leads.

**How it showed.** About 14 MiB of cases killed a voter of 96 MiB, and again after each start.

**Cause.** The cases were in the heap, and a checkpoint built their file there three times over. The desk did the same with up to 20,000 notes.

**Fix.** Cases and notes of dismissals lie outside the heap, and both files are streamed. Their formats are unchanged.

**Cost.** A note is parsed each time that it is shown.

**Test.** `LeastHeapTest`.

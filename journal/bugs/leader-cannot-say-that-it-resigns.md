# A leader hung while saying that it gives way

**Found by** a tester of the core. When the hung disk also held the node's messages, as it does under `up`, the leader never gave way, and no batch was saved.

**Cause.** It logged its reason first, and that write hung. Any other thread that logged would have hung too.

**Fix.** All messages go through `Outlet`, whose own thread does the writing. A writer waits for its line to arrive, so that a node that exits loses no last words,
but for at most 0.1 s, and not at all behind an earlier line. Beyond 1 MiB of backlog lines are dropped and counted. Moving the one line after the resignation lost: it mends one thread.

A tester of these fixes found that on a slow disk a node then exited without its reason. An ending process now waits up to 10 s for its backlog.

**Cost.** A hand-over between threads for each line. **Test.** `OutletTest`.

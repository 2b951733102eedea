# A slow follower ran out of heap, or filled its leader's disk

D7, A1 and K21, found by testers of bulk loads and of serving.

**Cause.** Ratis keeps every stored entry on the heap until it is applied, and a follower stored whatever came. The leader kept log for a
follower that lagged until its own disk reached the floor.

**Fix.** `Backlog`: a follower with over 16 MiB committed and unapplied makes the next batch wait, and lags. Uncommitted entries do not count, or
a new leader could never commit them. Log kept for a follower may take a quarter of the room above the floor.

**Tests.** `SlowVotersTest`. With heaps of 256 MiB the bulk load saved 972 batches in 90 s, and no voter died.

**Cost.** Commits slow to the pace at which a majority applies.

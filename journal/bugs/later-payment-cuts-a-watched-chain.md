# A later payment cut a watched chain (VB3)

**Found by** a tester of the leads' fixes. A chain of four was a `pair`, with no `omitted`, once the onward pair paid more eight days later.

**Cause.** `Dealings` kept only a pair's last link, so the joint was judged by the wrong day and size.

**Fix.** It keeps the earlier links too, and a pair counts by its best. The watched account's own pair had the same fault, so the first bank asked continues each of that pair's links.

**Test.** `WatchesTest.laterAndLargerPaymentsOfItsPairsCutNoWatchedChain`.

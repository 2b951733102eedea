# Workers filled a small voter's heap

**Found by** the fixer of refusals for memory, while following one's advice. A bank's voter of 128 MiB exited with `OutOfMemoryError` in every second round, as a worker
made the label table for 300,000 ids of 126 bytes.

**Cause.** What a voter does for other nodes' ranks ran outside `Room`, on threads that are never refused. Only the unsent replies of one method were counted, and only once
they were made. The first guess was the files being stored, 13 MB each. But the first round stores the same files and survives. The second also reads the last table, and the voter
made each part's excerpt whole, in several copies, for several parts at once.

**Fix.** A `BulkCall` waits for its bytes before its body is read or its reply made, with 1/16 of the heap for each method and direction. It then runs as a tenant of `Room`, above
reads and ranks. One that does not fit after five tries refuses the round, with a heap for the voters.

| What a voter held for others | Now |
|---|---|
| Replies to reads of the ledger, and files to store | Bulk calls |
| Ranks' messages and results at the leader, and bodies at a porter | Bulk calls |
| An excerpt of a whole part | 256 buckets at a time, a megabyte at most |
| Pieces of files, 2 MiB for each of any number of copies | Bulk calls at the source, and 1/32 of the heap for each peer at the other end |
| Up to 4,096 early chunks from each site, 256 MB | 1/256 of the heap, and the rest in the spool |
| A porter's parcels, and a bank's copy of the outcome | Admitted by `Room` first |

Bytes that wait for a paused peer stop counting after 2 s with no progress. Those of a slow handler do not, or a slow disk would let calls pile up.

**An option that lost.** Waiting inside the allocation would know each size exactly, but may hold a lock that the log's thread needs.

**Cost.** Not timed. An excerpt takes a call for each 8,192 accounts, where it took one for each part. With a small heap, large calls go one at a time.

**Tests.** `AdviceTest.aSmallVoterServesTheWorkersThatARefusalAdvises` on real processes, `ThrottleTest`, and cases in `RpcTest`, `RoutesTest`, `MailTest` and `LabelTableTest`.
No test fills a heap by way of a porter or an outcome.

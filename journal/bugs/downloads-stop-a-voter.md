# Large pages killed a voter, and slow downloads stopped it (D1, D2)

**Found by** a tester of heavy ordinary use. 64 pages of 100,000 rows were built whole in the heap. 260 slow downloads took all 250 threads, so batches
and the status got no reply.

**Fix.** A page's rows are made as they are written, and a page of over 1,000 rows is a download. A voter sends 32 downloads at a time, and answers
503 at once beyond that.

**Cost.** The 33rd client must ask again, or ask another voter. **Test.** `DownloadsTest`.

# Readers of cases killed a voter (V18)

**Found by** a tester of leads.

**How it showed.** 24 readers of `GET /v1/cases` killed a voter of 128 MiB that had three large cases.

**Cause.** Each row of the list parsed its whole case into a tree of ten times its size. Only paths under `/v1/clusterings` went through the `Room`.

**Fix.** Every read and every analyst's decision now goes through it, and a case or a file of the audit log asks it before it is parsed. The list, a pin and an unpin skip the evidence.
The room does not see small objects, so analysts' reads also take turns, one for each 48 MiB of heap. One that waits for the log gives its turn up meanwhile.

**Cost.** With 96 MiB, two such reads are at work at once. One that has waited 10 s gets 503. A download of cases that loses its room midway breaks off, visibly.

**Test.** `LeastHeapTest`.

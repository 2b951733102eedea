# A hung disk hung the metrics (T5)

**Found by** a tester of privacy and monitoring.

**How it showed.** While a disk hung as a network disk does, each scrape kept a thread. After 300 the voter answered nothing.

**Cause.** Each scrape asked the disk how full it was.

**Fix.** A thread of its own asks, once a second. The token file and the audit log were asked on requests' threads too. A `DiskTurn` lets one thread at a time do that, and the others go on with the last tokens, or get 503.

**Cost.** While the key folder's disk hangs, a revoked token stays valid.

**Test.** `DiskTurnTest`. No test of the project's hangs the question for free space, which needs a preloaded library. The tester's script does.

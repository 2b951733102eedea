# A refusal asked for too little heap

**Found by** a test of the advice, which failed now and then. With a million accounts that a bank had never seen, it asked for 259 MiB, and then for 680.

**Cause.** The advice was three times the room that a rank had outgrown, which says nothing of how far the rank had got, or else the estimate for a usual graph. That knew neither the
length of ids, nor accounts that only other banks had paid.

**Fix.** `Headroom` gives the advice an estimate of its own: twice the usual one, and five copies of every id. Known ids are sampled. Accounts that the ranks have counted beyond those are
taken to have the longest. The hub's figure also grows as ε falls. Teams are still ranked by the usual estimate, so no more rounds are refused.

| Graph | Heap that failed | Advice before | Advice, with which two rounds were published |
|---|---|---|---|
| A million unseen ids of 126 bytes | 128 MiB | 259, too little | 1,041 |
| 500,000 generated accounts, at the hub | 160 MiB | | 446 |

**A wrong guess.** The ledger's size in the heap is no measure of its ids, which share their stems: 600,000 of 126 bytes took about 20 MB.

**What it cannot know.** A rank that fails before it hears the other banks has not counted the accounts that only they know. If those are most of the bank's, a second refusal asks for more.
The only bound known by then is all banks' accounts together, which would be many times too high for most.

**Cost.** The advice is often well above the need: 680 MiB did for the first graph.

**Test.** `AdviceTest.theHeapThatTheFirstRefusalAdvisesIsEnough`, which allows no second step.

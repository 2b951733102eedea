# The workers that a refusal advised did not suffice

**Found by** a tester of rounds under faults. A bank of 256 MiB was paid by 50 accounts at 800,000 ids of 116 bytes, with no mirrors. It was told to add 4 workers
of 184 MiB, then 12 more, and then 37 more.

**Cause.** There were two.

- The number of slices follows the payer's pairs, which were judged by the median of three shards. Those missed all 50 payers, so there were 5 slices in place of 14, and 5 ranks held all the names however large the team was.
- The advice took a rank's need to fall as 1/ranks. But a slice and a part of the label table cannot be divided, so workers below some size never suffice.

**Fix.** If the sample leaves accounts with no pair, every shard is counted. After a rank has been outgrown, the advice adds 128 MiB to each rank of a team, and names
workers with at least twice what a rank of the largest team would need. The 128 MiB is reckoned from the pieces' sizes with the longest ids, so the advice is still an estimate.

**Wrong guess.** The label table's seven parts seemed to explain the few full ranks. The stack traces showed alignment instead.

**Cost.** A bank with more than two accounts for each sampled pair reads its pairs once more a round. That was not timed.

**What is left.** Every rank of `textbook` holds the same dense matrices, so with a high k only the advice of heap helps. The runbook says so.

The new test also found a voter of 128 MiB dying of a full heap, while a worker stored the label table of 300,000 ids of 126 bytes. The likely cause is that
parts of 13 MB arrive together on threads that are never refused. It is not fixed, so the test leaves the voter its larger heap, and checks that the workers compute alone.

**Tests.** `BriefTest`, and `AdviceTest`. That at first followed both pieces of advice to a published round, but in a later run 263 MiB was advised and was too little.
It now requires that the heap suffices at the second step, and has the first step and the workers as a known bug.

**One worker was still too few.** With its first heap as small as before, `AdviceTest`'s one advised worker of 311 MiB was outgrown in its fourth round. The allowance for work that cannot be
divided had been left out for a team of one. It now counts there too, so the advice is about 170 MiB higher, or names a second worker.

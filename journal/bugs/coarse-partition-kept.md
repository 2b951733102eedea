# An outdated partition was kept night after night (Q1)

**Found by** a tester of answers. Four regions and sixteen rings stayed the clusters after the graph had come to hold twenty clear towns, at 0.55 of their grain.

**Cause.** Keeping compared only conductances, and coarse clusters have low ones.

**Fix.** The kept partition must also have 97% of the fresh one's grain, and pass the bar that the fresh one had to.

**Cost.** More accounts change their cluster on such a night. **Test.** `RivalDraftsTest.aPartitionThatHasBecomeTooCoarseIsNotKept`.

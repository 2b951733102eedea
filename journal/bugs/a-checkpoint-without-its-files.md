# A checkpoint was published without its files (J4)

**Found by** a run of the script for deleted checkpoints, on a busy machine.

**How it showed.** In 1 run of 20, a lone voter said "healthy" with a sixth of its bytes, and did not survive a kill.

**Cause.** The first guess was that its new checkpoint was only late. The code allowed that, and something worse. A deletion cannot remove a folder in which files still appear, so the draft stays, without its earlier files.
The manifest lists whatever is there, so that draft passed for whole. Which of the two that run met is not known.

**Fix.** The draft's manifest is made first and only filled later, so such a deletion takes it too, and the checkpoint fails or is seen to be incomplete. A lone voter that finds its checkpoint incomplete is not ready until it has saved another.
A deletion of single files from a draft is still not noticed.

**Cost.** None.

**Test.** `LastCopyTest`.

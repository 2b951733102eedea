# A delete with only its key was dropped (I6)

**Found by** a tester of input files. Under the advised `--skip incomplete`, the payments stayed.

**Cause.** A row was judged incomplete before its operation was read.

**Fix.** The operation is read first, in files and batches. Such a row is refused whatever is skipped, since a name also has the payer's bank and the sign, and
the refusal says to export whole rows.

**Test.** `ChangeFeedsTest`.

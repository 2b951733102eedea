# A partition that was given as INPUT lost its column (I5)

**Found by** a tester of input files. A second day of equal sweeps was "already saved", and `status=FAILED` counted as paid.

**Cause.** Partition values were gathered only below INPUT.

**Fix.** The folders `NAME=VALUE` that end at INPUT, or just above it, are columns too. `bank=BANK` among them says whose the rows are.

**Cost.** A job that loaded such partitions as undated now sends dated rows, and needs a `--changeover` once. **Test.** `PartsTest`.

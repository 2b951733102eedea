# Partitions by reporting bank escaped their guard (I19)

**Found by** a tester of input files. With BICs of 11 characters in the folders' names, 1,200 counted as 2,200.

**Cause.** The guard looked names up exactly.

**Fix.** It asks `BankNames`, and also refuses a name that only resembles a member.

**Test.** `SameMeaningTest`.

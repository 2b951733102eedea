# An insert after its delete was refused (I24)

**Found by** a tester of input files. The advice was to declare the version that was declared.

**Cause.** An insert had no power to correct.

**Fix.** In a file, a name starts anew with an insert after its delete, or with a snapshot. Two inserts with nothing between are still a conflict.

**Test.** `ChangeFeedsTest`.

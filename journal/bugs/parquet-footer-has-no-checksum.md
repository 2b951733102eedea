# Damaged Parquet loaded, even with checksums (Y5)

**Found by** a study of the code, and then by flipping each bit of a file of six rows in turn.

| Flips that were misread | Before | After |
|---|---|---|
| With page checksums, of 12,704 | 6, and 1 crash | 0 |
| Without, of 12,192 | 834, and 1 crash | 86 |

**Cause.** The docs took checksums to be enough, but none covers the footer. A flip there dropped rows, or changed a column's type. Only numeric amounts were held against the footer's range.

**Fix.** The footer gives each count and type twice, and both must agree. Each column that is used must stay within its range, and reach both ends. That is asked only of parquet-java from 1.10
and Arrow from 13, since a writer's wrong range would refuse a whole file.

**What stays.** Some flips give the very bytes that the writer makes of other data, so no reader can refuse them.

**Cost.** The footer is read twice, and each value compared twice. That was not timed.

**Test.** `DamageTest`, whose `someFlipsGiveTheVeryBytesOfAnotherWholeFile` is the proof.

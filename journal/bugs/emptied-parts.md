# A part that was cut to no bytes was passed over (I22)

**Found by** a tester of input files. Three gzip parts worth 3,000 gave 2,000, with no note.

**Cause.** Every empty file was dropped.

**Fix.** Only a part of text may be empty, as some writers leave it, and the load says how many were. A part whose length disagrees with Hadoop's `.crc` file
beside it is refused too.

**Test.** `PartsTest`.

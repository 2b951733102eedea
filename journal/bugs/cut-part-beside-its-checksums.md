# A cut part loaded beside checksums that showed it (I3)

**Found by** a fixer, who listed what a cut text can still show.

**Cause.** Hadoop's `.crc` file was used only for the part's length, to 512 bytes, and not for a part that was given alone. A cut in an unused last column was passed over, though later rows are missing.

**Fix.** Each checksum is verified. An unused column that had one width in 30 rows must have it in a last row with no line end. The cost is one more reading of a part that has checksums.

**What stays.** A plain text that is cut at a line's end has the bytes of a shorter export, so no reader can refuse it.

**Test.** `DamageTest.aPartIsHeldAgainstHadoopsChecksums` and `aCutShowsInAnUnusedColumnOfOneWidth`. The checksums there are made by the test, and not by Hadoop.

# A live row's far date in `deleted_at` deleted it (IB1)

**Found by** a tester of the readers' fixes. With `1900-01-01` or `31.12.9999` in that column, all 40 rows were taken back, with exit 0. Release 0.5 ignored the column, and was right here.

**Cause.** The fix that made this column count knew four ways to write "not set", all with the year first, and took any other digit for a deletion.

**Fix.** The year decides, wherever it stands. Up to 1970 or from 2099 is no time. From 2001 to this year is a deletion. Anything else is refused until it is declared.

**Cost.** Deletions with two-digit years are refused.

**Test.** `LookalikesTest.aFarDateIsNoTimeOfDeletion`.

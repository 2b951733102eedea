# Ordinary folders of parts were refused (I28)

**Found by** a tester of input files. Spark's `\"`, a part with one more column, and a partition's name in other case had no option.

**Cause.** Only doubled quotes were known, and headers were compared whole and exactly.

**Fix.** A part is read with Spark's escapes if its quotes make sense only in that way. Columns are matched by name, and a part may lack those that no row
needs.

**Cost.** Each part of text is read once more, for its quotes, and each header is read first. **Test.** `PartsTest`.

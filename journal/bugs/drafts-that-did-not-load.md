# An answered draft did not load its file (I27)

**Found by** a tester of input files. The draft stopped at 50 bank codes, and did not ask for the form of dates.

**Cause.** A limit that was meant for statuses held for every question, and dates were read only from a declared column.

**Fix.** The draft asks about every bank code, about the dates of each column that it offers, about the decimal mark, about rows with gaps and, given `--banks`,
about each name that is no member's. A status with over 500 values is refused.

**Test.** `SameMeaningTest`, `FilesTest`.

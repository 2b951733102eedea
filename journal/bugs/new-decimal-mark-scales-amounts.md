# A new decimal mark scaled JSON numbers (G12)

**Found by** a tester of feeds. For up to 2 s after `declare --decimal comma`, 1.250 was saved as 1250.

**Cause.** The consumer wrote numbers by an older profile than the bank read them by.

**Fix.** Each batch names its decimal mark. The profile is asked for after each fetch, and again before a record is blamed.

**Test.** `RecordsTest.aBatchKeepsItsDecimalMarkThoughTheProfileChanges`.

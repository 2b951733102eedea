# In a file, a later version lost its booking day (B8)

**Found by** a tester of the ledger. Payments booked 100 days ago were in a window of 30, because their second version had no date. A batch kept the day.

**Cause.** The client sent a name's last row as it stood.

**Fix.** `Succession` says which day and version a name keeps, and a file sends the merged row. Its day is that of the highest version that has one, in whatever order the file lists them.

**Cost.** 24 more bytes of heap for each name in the piles that are being settled.

**Test.** `WithIdsTest.aVersionWithNoDayKeepsThatOfTheOneBefore`.

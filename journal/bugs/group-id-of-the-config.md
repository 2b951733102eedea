# A `group.id` in the client's file split a topic between banks (G17)

**Found by** a tester of feeds. Two banks with one file each saved half.

**Cause.** It replaced `crosscut-BANK`.

**Fix.** It is not used, and a note says so. A shared group also [loses nothing now](two-clusters-share-a-group.md).

**Test.** `HistoryTest.twoBanksInOneGroupEachSaveTheWholeTopic`.

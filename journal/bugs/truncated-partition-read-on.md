# A truncated partition was read on once it had grown (G4)

**Found by** a tester of feeds. A broker's disk went back, and `consume` stopped. Started again later, it passed 100 of 130 new records.

**Cause.** A position was a bare offset, which was only compared with the end.

**Fix.** A position now has a landmark: the cluster, offset, leader epoch and digest of the last record. The bank saves it as the stream's note, which from level 3 on is
that of the latest batch. The landmark is read again between each fetch and its saving. Epochs alone were rejected, since a controller whose disk goes back too gives them
out again. They decide only where retention or compaction has removed the landmark. A stop is also recorded at the bank, so it holds for a position of 0.5, which has no
landmark until its next batch.

**Cost.** One more fetch for each poll. A position of 0.5 in a quiet partition still misses a loss that has grown over while no consumer ran.

**Test.** `HistoryTest.aTruncatedPartitionStaysStoppedThoughItHasGrownAgain`.

## A quiet partition of 0.5

Its position got a landmark only in memory, so each start believed whatever it found. The first start now keeps that in the trail. A partition that was cut and grew back before then cannot be noticed, since 0.5 kept only an offset.
`HistoryTest.aTrailShowsALostTailThatTheBankCannot` has the case, and a `@KnownBug` test beside it what stays.

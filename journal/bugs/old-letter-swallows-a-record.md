# An old dead letter swallowed a new record (KC4)

**Found by** a tester of topics. After a restore and a lost tail at the brokers, 5 good records were neither saved nor letters, and nothing told of 10 lost payments.

**Cause.** Letters and trails knew only offsets.

**Fix.** A letter's origin has its record's digest. A trail has the whole position, with its last record, and the feed stops if that is gone.
The same landmark serves a bank below level 3, which keeps none.

**Cost.** A position that 0.5 saved has no landmark anywhere. Brokers that lose their groups' offsets too lose the trail: the first test rolled back the whole broker, and saw no stop.

**Test.** `HistoryTest.aTrailShowsALostTailThatTheBankCannot`.

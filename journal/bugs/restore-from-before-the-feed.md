# A bank restored from before its feed passed lost records (CA18)

**Found by** a tester of clients. 60 of 100 were only noted, with exit 0.

**Cause.** A bank that knew no stream passed for a first start.

**Fix.** A start is the first only if the group has no offsets in this topic either. Brokers drop an idle group's offsets, after seven days by default, and the two cases
then look alike at the brokers. So it also asks the bank, whose list of loads has the header `Crosscut-Restored` until its loss is accepted.

**What stays.** After `accept-loss`, with no offsets left, a start passes deleted records with a note, as any first start does. `alsoOnceItsLossIsAccepted` shows that from the state that such a restore leaves. With a real restore it failed alike, but `accept-loss` then depends on when the hub last heard.

**Test.** `HistoryTest.aRestoredBankGetsWhatItHadAndNothingElse` and `aRestoredBankNoticesAGapThoughAllOffsetsHaveExpired`.

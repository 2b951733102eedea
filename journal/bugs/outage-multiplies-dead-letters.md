# An outage multiplied dead letters (CA19)

**Found by** a tester of clients. One record got six in 35 s.

**Cause.** Each retry of a batch wrote them again.

**Fix.** [A record that has a letter](restore-counts-resent-letters-twice.md) gets no other.

**Test.** `HistoryTest.aRestoredBankGetsWhatItHadAndNothingElse`.

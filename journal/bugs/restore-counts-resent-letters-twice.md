# Resent dead letters counted twice after a restore (G10)

**Found by** a tester of feeds. The bank had 120 rows for 100.

**Cause.** Only the bank's offsets said that a record had been passed. The originals were judged again, by mended options.

**Fix.** A consumer reads the dead letters of its bank and topic, and a record that has one stays dead. Letters name their bank, since several may share the topic. If the
last letter is gone, the [trail](restore-rereads-by-an-old-profile.md) shows that, and only the first reading's options will do.

**Cost.** Each start reads the dead letters. Those of 0.5 name no bank, and are not used.

**Test.** `HistoryTest.aRestoredBankGetsWhatItHadAndNothingElse`.

# `--accept-loss` passed gaps that no stop had named (G26)

**Found by** a tester of feeds. The stop named one partition's of three.

**Cause.** It was thrown at the first.

**Fix.** A stop names every gap, and records them at the bank. `--accept-loss` stops again if there are more by then.

**Test.** `HistoryTest.everyGapIsNamedBeforeItIsPassedThoughTheTopicWasEmpty`.

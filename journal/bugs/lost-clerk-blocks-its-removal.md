# A lost bank's consent blocked its own removal (M5)

**Found by** a tester of members and takeovers.

**How it showed.** The first bank consented to a newcomer and was lost. Once the others consented, it could not be removed.

**Cause.** The hub tried only the first carried motion, whose clerk was that bank.

**Fix.** A lost bank [confirms nothing](withdrawn-word-counts.md), so the admission is not carried until it has left.

**Cost.** None.

**Test.** `WordsTest`.

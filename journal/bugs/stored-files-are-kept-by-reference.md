# Stored files are kept by reference (S1, N1, S2)

**Found by** a tester of saved data and a tester of rounds, with a bank whose disk stalled for 70 s.

**How it showed.** The round was published, but every hub voter had deleted its outcome: the cluster table gave 503 and `export`
failed. A bank that had restarted around the commit could not fetch the outcome, and took part in no later round.

**Cause.** A store deleted any file that no log entry named for a minute. Only label parts were held for longer, and those holds
were in memory and were dropped by a voter that had not yet seen the round open. So a bank's own index, written before it lost its
quorum, could go the same way.

**Fix.**

- Every file is held from its arrival, and every file found at a start is held too. `Holds` releases them only after it has proved
  the log current, noted the newest round, and seen that round end. The minute now begins only then, for readers that have begun.
  `putAndHold`, the bank's `tidy` and `Handover`'s renewal are gone.
- Before it proposes the commit, the hub confirms that a majority still has its files, and otherwise computes again. A bank's files
  are named by its log from `Prepared` on, so each voter fetches them.
- A hub that cannot give an outcome says so (`Signal.Lacking`): at once if every voter lacks it, and otherwise once a new round
  waits. The bank then serves its labels without the cluster table, shows the trouble `files`, and joins the next round.

Dropping the clustering at that bank was the first idea. It would have thrown away sound labels, and the next round's changes.

**Tests.** `FileStoreTest.aFileOutlastsTheGraceUntilItIsReleased`, `aVoterThatRestartsHoldsWhatItFinds`, `HoldsTest`, and two in
`NeverStuckTest`.

**Cost.** One more round trip within the hub before the commit.

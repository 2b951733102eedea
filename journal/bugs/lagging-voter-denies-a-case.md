# A voter that lagged denied a pinned case (H3, J12)

**Found by** a tester of the log, at a follower with a full or hung disk, and by the outside record, at a voter that mended its ledger.

**Cause.** Reads of cases ignored a failed barrier, and lists of leads took none. Heartbeats kept a follower "caught up" while its disk took no entries.

**Fix.** Every read that shows a decision takes a barrier, and has `Crosscut-Behind` if that fails. A case is missing only if it still is after a barrier; otherwise a peer answers, or the reply is 503.
A follower that has had to refuse committed entries is not ready until it has applied them. That is a mark of its own: `caughtUp` also lets a voter free files and take checkpoints, which a full disk needs.

**Cost.** At a bank, look-ups and reads of leads take one round trip to a majority, and at most 0.3 s.

**Test.** `ReplicatedLogTest`.

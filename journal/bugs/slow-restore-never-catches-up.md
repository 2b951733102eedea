# A voter that restored slowly never caught up

S12, found by a tester of saved data: a voter that needed 30 s to read a checkpoint copied one after another.

**Causes.** Its loan lapsed while it restored, and the leader purged the log that it needed. Renewing the loan was not enough, as the new test showed. The leader
kept the entries, but knew the term of the one before them only for its latest checkpoint, and sent the voter to copy again.

**Fix.** The borrower renews its loan until it answers its leader. The leader remembers where its earlier checkpoints were taken, and keeps a lagging follower's last entry.

**Test.** `SlowVotersTest.aLeaderKeepsTheLogThatAVoterNeedsForAsLongAsThatRestores`.

# Removing the voter that computes hung the round (H14, E4)

**Found by** a tester of the log at a bank, and by a tester of engines at the hub. At a bank the round ran on for good while `status --check` passed. At the hub it was refused as "every site waits for another".

**Cause.** The leader stops calling a node that has left the site, and silence counts only from an unanswered call. So the seat kept its last word, that it was waiting for another site.

**Fix.** A node that leaves the roll is lost at once, whether it was removed, retired or forgotten, and an answer that was on its way does not bring it back. A spare then runs its rank, as after a crash.

**Cost.** None beyond that replay.

**Test.** `RemovedRankTest`.

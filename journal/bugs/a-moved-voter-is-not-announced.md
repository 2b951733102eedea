# A moved voter was not announced (H13)

**Found by** a tester of the log.

**How it showed.** After `move-voter` alone, replies had no `Crosscut-Voters`.

**Cause.** The header began with the first change of the set, and a move changes no set.

**Fix.** Every reply to a valid token has it, since a restarted voter cannot know that another has moved. Crosscut's own client keeps to a proxy until the header changes.

**Cost.** A few dozen bytes in each reply.

**Test.** `AuditTest`.

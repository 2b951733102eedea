# After a restore, a lead's old members passed for its last ones (AG1, AG2)

**Found by** a tester of fixes. A ring changed at one bank after its backup, and dropped off the list. The bank was restored, one round ran, and the ring returned.
If it had lost a member, **every later round was refused** after 64 attempts. If one had been replaced, it returned as unchanged, and stayed dismissed.

**Cause.** A bank carries the members of unlisted leads from round to round by id. After the restore it carried the backup's, and from the next round on it was a witness again. The hub then counted -1 accounts that had left.

**Fix.** Members are carried only if the bank had the round that last listed the lead, and if their number is that listing's. Otherwise they count as lost, and the lead is `uncertain` when it returns. The number also catches memories that are stale already.

**Cost.** Such a lead comes back once even if it has not changed. A memory that is stale already and has the right number stays wrong until the lead is listed.

**Test.** `RingMemoryTest`, for rings and flows alike.

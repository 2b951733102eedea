# New keys forgot the dead letters (KC7)

**Found by** a tester of topics. After `restore --new-keys`, resent letters counted twice.

**Cause.** Letters and trails were signed with a digest of the bank's key.

**Fix.** The ledger records each such identity as a stream. A feed reads under all, and writes under the present one. One identity for good would have let a restored test copy's letters hold back the live bank's records.
Letters of 0.5, which name no bank, are now matched by place and content where the group had read that far. Such a record with no id gets a new letter that says so.

**Cost.** A backup from before the first `consume` has no identity. Under new keys it looks just like a namesake: the ledger, the keys and the letter are the same in both, but one must leave the record out and the other save it.
So it is with a letter that 0.5 wrote beyond its group's offset, which may be any bank's. `HistoryTest` has the first as a known bug.

**Test.** `HistoryTest.lettersOfTheBanksEarlierKeysAndReleaseHoldButNotThoseOfANamesake`.

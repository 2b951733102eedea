# A late old image deleted its own updated row (FD4)

**Found by** a tester of the fixes to feeds. Under `--outsiders --correct`, an update changed a member's paying account. Its old image came in a later fetch, and the payment was gone.

**Cause.** The feed counted in a row's name all that might be in it. I took a needless delete for harmless, but it is so only if the update follows.

**Fix.** The feed has the members, and names a row by `NameParts`, as the bank does. A late image deletes nothing if only a non-member's account differs, and no such delete is sent as a correction.

**Test.** `RecordsTest.aLateOldImageDeletesNoRowThatHasKeptItsName`.

# A late old image deleted its own updated row (FD4)

**Found by** a tester of the fixes to feeds. Under `--outsiders --correct`, an update changed a member's paying account. Its old image came in a later fetch, and the payment was gone.

**Cause.** The feed counted in a row's name all that might be in it. I took a needless delete for harmless, but it is so only if the update follows.

**Fix.** The feed has the members, and names a row by `NameParts`, as the bank does. A late image deletes nothing if only a non-member's account differs, and no such delete is sent as a correction.

**Test.** `RecordsTest.aLateOldImageDeletesNoRowThatHasKeptItsName`.

## In a file (KE7)

A tester of clients corrected the paying account of a non-member's receipt. The reader saw two names and sent a delete, which the bank followed to the updated row, by the payer's bank.
Leaving the delete out would keep both rows where the receipt is from before level 3. So it is marked as an image, and takes back only what its own account paid, in any order.
The test is `ChangeFeedsTest.aReceiptsOldImageTakesBackOnlyWhatItsOwnAccountPaid`.

At first it went under a bank's name that led nowhere. That missed a receipt whose id and account number another non-member had used (FE7), so it could not serve a net stream's plain deletes, and an overwrite that changed the paying account lost the receipt.
With the mark, the bank finds the receipt as ever and then compares the account. `soDoesItsDeleteInAnOverwrite` and `SiblingsTest` show that.

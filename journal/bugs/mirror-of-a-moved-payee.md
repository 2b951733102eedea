# A payee that moved to another bank left its mirror (CA16)

**Found by** a tester of clients. After a higher version in a file for all banks, `reconcile --check` failed for good.

**Cause.** A row goes only to the banks at its present ends, so the former payee's bank never heard of the correction.

**Fix.** The dry run at the payer's bank names such rows and their former bank. `StrayMirrors` sends that bank the id as no payment, without the new payee or amount.
It does so before anything else is saved, since no later dry run would show them. Sending every correction to every bank would tell uninvolved banks of accounts.

**Cost.** Such a load makes its dry runs twice, and needs the former bank to be up. A feed must still send its corrections to that bank itself.

**Test.** `WithIdsTest.aPayeeThatMovesToAnotherBankLeavesNoMirror`.

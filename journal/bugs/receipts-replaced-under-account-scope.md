# Receipts replaced each other under ids by account (CB1)

**Found by** a tester of the fixes. Of ten customers' payments with the id 1, one stayed.

**Cause.** The [fix for a corrected account](corrected-non-member-account.md) also applied where each account has its own ids.

**Fix.** It does not apply there, so under that scope another account is another payment.

**Test.** `GuardsTest.withIdsByAccountEachOfANonMembersCustomersHasItsOwn`.

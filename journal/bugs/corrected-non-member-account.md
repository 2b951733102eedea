# Correcting a non-member's account left both receipts (J10)

**Found by** its author, who [recorded it](../counting-by-name.md). The account's total had both.

**Cause.** A receipt is named by its payer's account, since the bank's name may be respelled.

**Fix.** A second name, of the bank's name and the id, leads to that account. Only versions or the sender's word follow it.

**First try.** It missed a correction that came after the bank had joined, which the model found.

**Cost.** Two names for each receipt.

**Receipts from before level 3** have no second name. A voter now finds them by id, payee and amount, in a table of its own that it fills from its names (`EarlyReceipts`). It refuses the correction before it is logged, so this works at any level.
It cannot replace the old row: that has no record of its bank, and may be another non-member's payment. The table takes one scan of the older names after each start, which the first correction for such a day waits for. Two million names in memory took 0.14 to 0.20 s, so a full bank would take minutes.
With ids by account the payer is inside the digest, so those are not found.

**Test.** `GuardsTest.aCorrectionOfANonMembersAccountReplacesTheReceiptInAnyOrder`, `RolesModelTest`, `EarlyReceiptsTest`.

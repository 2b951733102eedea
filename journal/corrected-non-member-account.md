# Correcting a non-member's account left both receipts (J10)

**Found by** its author, who [recorded it](counting-by-name.md). The account's total had both.

**Cause.** A receipt is named by its payer's account, since the bank's name may be respelled.

**Fix.** A second name, of the bank's name and the id, leads to that account. Only versions or the sender's word follow it.

**First try.** It missed a correction that came after the bank had joined, which the model found.

**Cost and limit.** Two names for each receipt. One that was saved before level 3 has no record of its bank, and still doubles.

**Test.** `GuardsTest.aCorrectionOfANonMembersAccountReplacesTheReceiptInAnyOrder`, `RolesModelTest`.

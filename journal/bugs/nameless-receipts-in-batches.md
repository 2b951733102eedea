# Receipts with no id were dropped as mirrors (CA4)

**Found by** a tester of clients. Salaries from non-members got 200.

**Cause.** Any row that another bank paid was taken for a mirror.

**Fix.** Such a row is refused, as a payment to a non-member is. One from a bank that has left is still skipped, so that a departure stops no feed.

**Test.** `GuardsTest.aReceiptFromANonMemberNeedsItsId`.

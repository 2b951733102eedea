# A zeroed refund replaced its payment (B28)

**Found by** a tester of the ledger. An update to 0 took out 5,000 and left the refund.

**Cause.** A name has the amount's sign, and a zero got the positive one.

**Fix.** A zero is looked up under both. It corrects the reversal if only that is known, and is refused if both have an amount. A written minus is not trusted, since profiles turn signs.

**Test.** `GuardsTest.aZeroThatMayCorrectAPaymentOrItsRefundIsRefusedWithAdviceThatWorks`, `NamesModelTest`.

# A purge of failed payments stopped the feed (FD3)

**Found by** a tester of the fixes to feeds. Each of 1,000 deletes was a bad record.

**Cause.** A `D` under an undeclared `op` may be a debit, so it had to name a known row. A failed payment with no version is never recorded.

**Fix.** There is no doubt where a status says that the row is no payment, since neither reading saves it.

**Test.** `RecordsTest.aDeleteOfAFailedPaymentIsNotTakenForADebit`.

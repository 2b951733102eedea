# An undated payment could not be given its day (B9)

**Found by** a tester of the ledger. Payments of 100 days ago stayed in a window of 30.

**Cause.** A missing day was no difference, so the row was a repeat before its version was read.

**Fix.** A like row that brings a day corrects, by a higher version, an update or `Correct`.

**Test.** `GuardsTest.aCorrectionGivesAPaymentItsDayOrItsRate`.

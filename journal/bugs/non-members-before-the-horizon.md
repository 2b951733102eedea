# Payments with non-members were dropped before the horizon (B15)

**Found by** a tester of the ledger. Once any id was forgotten, an undated file of them exited 0 and saved none.

**Cause.** `Admission` left out every row but an owned one, which is meant for mirrors.

**Fix.** They are refused as owned rows are.

**Test.** `GuardsTest.aPaymentWithANonMemberIsRefusedBeforeTheHorizon`.

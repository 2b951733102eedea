# Refunds lower a pair's count of transfers (U1)

**Found by** a tester of analysts' work. One payment with three small refunds showed as −2 transfers, since the store kept only
positive rows less negative ones.

**Fix.** The stored number also counts reversals, in its high bits, so it still adds up across runs and old runs read as they are.
Evidence shows the payments; weights by count still use the net. Counts from earlier releases cannot be recovered, and are at least 1.

**Cost.** About 6 bytes for a pair with a reversal. A fully reversed pair now stays in the store until it leaves the window.

**Test.** `RingAnswersTest.aReversalOffsetsOnlyItsOwnPairAndARefundIsNoLostPayment`.

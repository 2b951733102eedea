# The fee for a return was read as a reversal (IB4)

**Found by** a tester of the readers' fixes. A fee of 5 that quoted a return's reference and `RtrInf` changed an edge by 5.

**Cause.** Any entry with `RtrInf` and no party was given the party of the payment with its reference.

**Fix.** One that is coded `CHRG`, `FEES` or `COMM` is left out. A fee with no such code still passes for a partial return. **Test.** `ReportsTest`.

# A return that only its code marked was a new payment (I12)

**Found by** a tester of input files. A returned payment of 700 weighed 1,400.

**Cause.** Only `RtrInf` and `RvslInd` were read, and both are optional.

**Fix.** The sub-families of returns in ISO's code set mark one too, on the entry or on the transaction, and so does SWIFT's `NRTI`.

**Test.** `ReportsTest`.

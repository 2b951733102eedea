# A return that named no party was left out like a fee (I30)

**Found by** a tester of input files. Its payment stayed.

**Cause.** An entry with no other account was dropped before its marks were read.

**Fix.** `Survey` finds the payment with its reference anywhere in the input. With none, the statement is refused: a bank keeps only digests of ids, and cannot
say whom one paid.

**Cost.** Such an input is read twice more. **Test.** `ReportsTest`.

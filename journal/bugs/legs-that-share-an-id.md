# Skipping legs dropped a payment with its own id (B2)

**Found by** a tester of the ledger. Two equal payments each had both legs under their id, in opposite orders. With the advised `--skip legs`, one was never saved.

**Cause.** `Namesakes` left the first row of each id standing, here one debit and one credit. `Legs` then paired those two by content.

**Fix.** A name that was on a debit and on a credit has both its legs, and `Legs` passes over it. Such a file needs no `--skip legs`.

**Test.** `WithIdsTest.legsThatShareAnIdAreNoOtherPaymentsLegs`.

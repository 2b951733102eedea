# A receipt that was corrected after a join stayed in the total (CA17)

**Found by** a tester of clients. A closed ring was said to lose 30,000.

**Cause.** Only an equal mirror took a receipt out.

**Fix.** A mirror that corrects or deletes it does too, if its bank has joined since the receipt was saved.

**Test.** `RolesModelTest`.

# Like rows changed after a departure (M12)

**Found by** a tester of joins and departures. A higher version took payments out of the totals, and saved receipts again.

**Cause.** The bank's number was lost in parsing, so the role looked like a correction and the mirror was never looked up.

**Fix.** A row keeps the number of a bank that has left. It is looked up in both roles and compared without either, in files with no ids too.

**Test.** `RolesModelTest`.

# A non-member's receipt counted twice after another bank left

**Found by** a tester of counting, twice and with no control.

**How it showed.** After a bank left, three dated files with no ids each saved three rows again. They had equal receipts from that bank and from non-members.

**Cause.** A file numbers all non-members' equal rows together, and a bank that has left is one of them. Only the row that named that bank looked for its mirror, so another that came second found one copy where two were saved.
Payments to such banks, and rows added under `--as-new`, had the same fault.

**Fix.** Every payment with a non-member is compared with the copies of all banks that have left. A receipt that equals only another bank's mirror puts its day in doubt.

**Cost.** One more lookup for each such row and each bank that has left.

**Test.** `OtherNamesTest`.

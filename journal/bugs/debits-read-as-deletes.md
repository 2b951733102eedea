# Debits and credits were read as deletes and creates (CA12)

**Found by** a tester of clients. Under `op_type`, every D was lost, and every C paid the wrong way.

**Cause.** Only a column called `operation` was spared the letters.

**Fix.** Under an undeclared `op` or `op_type`, a capital C is refused. So is a file whose capital Ds delete nothing that it or a bank has. A batch of such Ds
alone is still counted as skipped.

**Test.** `ChangeFeedsTest`.

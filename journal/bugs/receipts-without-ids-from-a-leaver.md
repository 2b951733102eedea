# Receipts with no id were skipped after their bank left (CA4)

**Found by** the fixer of CA4, who left it open because a refusal would stop a feed on the day of a departure.

**Cause.** They still passed for mirrors, which need no id.

**Fix.** They are saved. Named by the batch's key alone, they would count twice whenever a feed with ids starts again. Named by content alone, a second equal payment would be lost.
So one counts as repeated only if it equals a saved one and its batch repeats a saved id. Offsets decide where there are any. An update or delete of such a row is refused.

**What stays.** A truly new and equal receipt in a batch that overlaps an earlier one is taken for the old one. Nothing in the batch tells the two apart.

**Test.** `OtherNamesTest`.

# Two non-members shared a name (CB6)

**Found by** a tester of the fixes. With equal account numbers and ids, the second was refused, and `Correct` replaced the first.

**Cause.** A receipt is named by its payer's account, and [now conflicts](non-member-conflict-skipped.md).

**Fix.** Another bank's receipt gets a name with that bank in it, if it has another payee, or differs and is no correction. If that bank joins, only a row with a version or a correction moves it.

**Test.** `GuardsTest.twoNonMembersMayShareAnAccountNumberAndAnId`.

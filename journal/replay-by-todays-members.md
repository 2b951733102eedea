# A lost batch is replayed by today's members (OG1, OG3, open)

**Found by** a tester of restores. A batch with no ids paid a non-member, and was sent again under a new key once that bank had joined. After a restore, both became edges.
And payments to a bank that had left since came back as payments with a non-member, so the cut had other totals.

**Cause.** A batch is read by the members of the moment. Only the lost log knew when it first came.

**Why it stays.** No fix was built. Two equal batches that were both sent after the join give the restored bank the same backup, the same members and the same bytes, and must give two edges.
A refusal of equal batches, as `SecondSending` makes after a new declaration, needs the position of each change of members, which a bank does not keep. Rows with ids or offsets move once, and a topic's trail notes the members.

**Test.** `OtherNamesTest` has it as a known bug.

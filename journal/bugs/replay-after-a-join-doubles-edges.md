# A replay across a join counted payments twice (OG1, OG3)

**Found by** a tester of the operator's tools.

**How it showed.** A batch with no ids paid a non-member, which then joined. The rows were sent again under a new key, and became edges. After a restore from before both batches, the replay made edges of both.

Likewise, payments to a bank that has since left come back as payments with a non-member. No edge differs, but the cut's count and sum lack them.

**Cause.** A replayed batch is read by today's members.

**Why it stays.** Take two histories after the backup. In one, the first batch comes before the join. In the other both come after it, and by the rule for rows with no ids they are two sets of payments.
The restored bank has the same disk and gets the same requests in both, and no other site may know its batches. Only the sender knows the difference, so the runbook has it say so, as [`consume`](restore-after-a-join-counts-twice.md) does by itself. Rows with ids count once either way.

**Test.** `StaleMembersTest`, as a known bug.

# A rebuilt hub confirmed a restored bank's old members (OG2)

**Found by** a tester of the operator's tools.

**How it showed.** A bank was restored from before an admission, and the hub was rebuilt and heard that bank first. Twenty replayed payments to the newcomer were saved as payments with a non-member, and the next clustering lacked them.

**Cause.** Batches that may name non-members [waited](../members.md) only until the bank's members agreed with the hub's. Both had just the founders.

**Fix.** A hub whose log may lack a change of the members calls its list *provisional*, until it has heard all banks. A bank that learns of its loss under such a hub logs that first, and those batches get 503 until the hub is certain.
It is in the log so that it outlasts a change of leader, and so that no later outage of the hub stops a feed.

**Rejected on paper.** Holding back the loss itself would also hold back the bank's motions, so a bank that is gone for good could never be removed.

**What stays.** If every bank that the rebuilt hub knows of went back to before the admission, no site that it trusts has a record of it. A bank on empty disks that no site has a watermark of looks like a new one, which must not wait for other founders. A bank below level 3 logs no such entry.

**Cost.** After the loss of a bank and the hub, those batches wait until all banks run or have been removed. The entry `Provisional` is new at level 3.

**Tests.** Three scenes in `LostSitesTest`.

## So did one hub of two (OI1, OI2)

**Found by** a tester of the operator's tools.

**How it showed.** One hub was down while a bank joined under the other. It then came back, or was promoted, and reached only a bank that was restored from before the admission. Twenty payments were lost in the same way.

**Cause.** A hub that had once heard all banks, and had kept its disk, counted as certain. That holds only if no other hub can admit a bank.

**Fix.** Where banks tell of a second hub, the list is provisional unless all members are in reach, and go by this hub's epoch and members.

**What stays.** A hub with an open round calls nothing provisional, since a round has no bytes for it. So one that went down in mid-round is believed until it has refused that round.
So is a hub that hears only a bank whose settings are from before the standby.

**Cost.** With a standby, a restored bank's batches that may name non-members wait while another bank is down. No format changes.

**Test.** `LostSitesTest.butNotOneOfTwoThatMayHaveMissedAnAdmission`, which failed before.

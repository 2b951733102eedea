# One bank's restore ended every bank's dismissals

**Found by** a recorded run under faults. A bank was restored from a backup that was four clusterings old. In the next one, all six planted rings were back on the other banks' lists, with the members that they had always had. The notes stood as earlier ones. A bank had joined shortly before, which had nothing to do with it.

**Cause.** Banks name a ring by its place in their last outcome, so the hub took no word from a bank with an older one. Since [steady on a guess](steady-on-a-guess.md), all leads with an account there were then `uncertain`, and got a new revision. That had been accepted as a cost.

**Fix.** A revision rises with every change of members. So the older memory is right for each ring or flow that still has the revision it had then. A bank that lacks the round before this one also sends its leads' ids and revisions, and the hub counts it as a witness of those that match. The hub's own kept outcomes would have needed no message, but reach back only seven rounds.

**Cost.** Version 4 of `ring-overlaps`, at level 3: a few bytes for each of the bank's leads, only in the round after a restore or a refused round. The hub learns nothing that it did not publish.

**Still open.** A lead that was first listed, or changed, after the backup is still `uncertain` once. The bank has lost those members, and no other site ever had them. A keyed digest of each bank's members in the outcome would settle it, but would cost every site those bytes in every round, where the traffic bound is tightest. It was not tried.

**Tests.** `RingAnswersTest.aRestoredBankIsAWitness…` and `FlowsTest.aFlowStaysSteadyWhenABankIsRestored…`. `RingAnswersTest.andOfThoseThatWereListedSince` shows the rest.

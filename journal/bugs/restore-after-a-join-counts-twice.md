# A restore after a join counted resent records twice (KC5)

**Found by** a tester of topics. Payments with a non-member became edges when they were read again, beside their resent copies.

**Cause.** The trail had the profile, but not the members.

**Fix.** Each era has the number of banks that had joined. Rows with no id are read again with the later banks declared as outsiders. A stop would not do, since no option could bring back the old members.
A restored bank that knows too few banks is waited for.

**Cost.** One more request a step.

**Test.** `HistoryTest.aRestoredBankGetsWhatItHadAndNothingElse`.

## A join during a step

The bank read a batch by its own members, and the trail noted those of the step's start. A consumer that was killed before it committed its trail did the same harm, also to a new profile: its batches fell into the era before.

**Fix.** Each batch says in the header `Banks` how many had joined, and a bank with other members refuses it before it is logged. Each position notes its era at the bank, so the next batch fills the trail's gap from there.
Asking again after the batch would not tell which came first. Naming each non-member as an outsider would not fit the header.

**What stays.** A voter of 0.5 ignores the header.

**Tests.** `HistoryTest.noBatchIsSavedByMembersThatItsTrailWouldNotNote`, `TrailTest`.

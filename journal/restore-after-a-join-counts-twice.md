# A restore after a join counted resent records twice (KC5)

**Found by** a tester of topics. Payments with a non-member became edges when they were read again, beside their resent copies.

**Cause.** The trail had the profile, but not the members.

**Fix.** Each era has the number of banks that had joined. Rows with no id are read again with the later banks declared as outsiders. A stop would not do, since no option could bring back the old members.
A restored bank that knows too few banks is waited for.

**Cost.** One more request a step. A bank that joins during a step is noted only from the next.

**Test.** `HistoryTest.aRestoredBankGetsWhatItHadAndNothingElse`.

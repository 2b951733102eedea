# One bank's watches shortened another's flow

**Found by** the author of the quota on answers, who listed it as a cost.

**How it showed.** Two banks' watches ran through the same second bank to a third. One flow had 5 of its 17 further pairs.

**Cause.** The third bank kept one quota for all that the second asked.

**Fix.** A question has the asker's own number for the bank that it serves, and each has a quota. Dividing one quota among the banks would have left a small bank's answers almost empty.

**Cost.** The third bank learns which questions have one watcher, and whether that is the asker. A bank that passes on the questions of several sees more answers.

**Test.** `WatchesTest.anotherBanksWatchesUseUpNoQuotaAtTheFarEndOfAFlow`.

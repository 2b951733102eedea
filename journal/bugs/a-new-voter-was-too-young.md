# A bank that had just added a voter called its data an old copy

**Found by** `ChangingVotersTest`, on a crowded machine. With each run on one core, it failed one run of six.

**How it showed.** A bank went from one voter to two, and the first lost its disk within a second. The bank then refused rounds: "It had at least 3 rows, and has 3".

**Cause.** A watermark tells an age that a majority of the voters have reached, and the number of their set. The age came from a poll each second, and the number from the log.
So just after a change, the first voter's age passed for one that both had. The new voter had yet to poll, and was of age 0. With the other disk empty, no folder was as old as the watermark.

**Fix.** A poll's result keeps the number of the set that was polled, and the watermark gives that number. A new set takes over once all its voters in reach have the old one's age. An only voter still tells its own age under the present set.
No rollback is hidden: a log under an earlier set is compared as before, and a snapshot under the new set is no older than the last poll of the old.

**Wrong guesses.** That [creeping ages](only-the-hub-was-a-witness.md#a-leader-that-had-yet-to-hear-the-hub) had brought it in; it is as old as the shared age.
That a leaving leader seals under the set that lacks it; it hands over first.

**The first fix hid a rollback (MI1).** It started each set's age anew. A tester of fixes added a voter that could not save its age, so a watermark of age 0 replaced a good one, and a rollback lost 500 transfers unnoticed.
`OriginTest.aSharedAgeStaysWithItsSetUntilANewVoterHasReachedIt` has the rule, and the tester's case now shows the loss.

**Cost.** None, and no format changes.

**Test.** `ChangingVotersTest.aVoterThatLeadsBeforeItHasTheOthersAgeIsNoOldCopy` keeps the new voter from saving an age, so it needs no race. It failed before, with the same words.

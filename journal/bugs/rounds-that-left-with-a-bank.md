# A round had two results after banks left

**Found by** new seeds of `MembersTest`. Each needs a change of hub and a departure together. Every fix shifts the schedules, so a scene stands for each seed.

| Seeds | Cause | Fix |
|---|---|---|
| 206218, 311381 | A hub that was taking over knew the numbers that were taken only in its leader's memory. The next leader told a newcomer of the members and of no number, and the founder was then removed unheard. | From level 3 a hub logs that number with the members, so whoever has the one has the other. |
| 210329 | Only a removed bank served a round, and the bank that knew of that doubt left too. A later takeover called the round refused, on the word of a bank that had joined after it. | From level 3 a takeover settles only rounds in which a present bank is known to have been a member, and that follow the last doubted one. |
| 621669 | A bank freed its labels on the hub's word just before it logged a departure, so it noted no doubt. An emptied hub later refused, on its word, a round that the leaver served. | A bank that holds labels logs the hub's changes of the members first. |
| 404057 | A takeover skipped the number after one that a single bank had taken, and called it refused. That hub and that bank were lost, and the next hub published under it. | A number is skipped only once all banks have taken the one before, as a round is opened. |

The traces also showed a deposed leader that claimed a new epoch for each one that its successor had claimed, over a dozen in a row. Only an unrivalled leader does so now.
Seed 702437 was the checker's fault: it expected a bank that had left, and so has no sessions, to refuse new ones after a deposed hub's offer.

**Cost.** One more round trip and log entry in a takeover, if the banks' numbers differ. More endings stay unknown after every founder has left.

**Tests.** `FormerMembersTest`, and `LostSitesTest.aNumberIsSkippedOnlyOnceAllBanksHaveTakenTheOneBefore`.

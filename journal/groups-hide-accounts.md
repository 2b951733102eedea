# The hub judged groups where the promises speak of accounts (Q6, Q9, Q15, K8)

**Found by** a tester of answers.

| How it showed | Cause | Fix |
|---|---|---|
| An id went to a cluster with none of its accounts (Q6) | Ids were matched before the banks refined, from one account a group | They are matched afterwards, on exact overlaps, and sent in `cluster-ids` |
| Twenty tight webs were lost, at 11.5 times `central` (Q15) | The hub sees no weight inside a group, so a small web looked loose | A bank leaves a region ungrouped if groups would hide over a quarter of its weight |
| A sound round was refused for a false reason (Q9) | The reason counted groups as vertices | It counts accounts, and says when to use smaller groups |

**What failed.** The rule for webs first caught stretches of chains too. With only some of a chain grouped, a round had 37 times `central`'s conductance in an existing test. The rule now
asks for more than two inner neighbours an account.

**Still open (K8).** Sparse communities with no home bank get mixed groups, and the round is published at 0.84 of their grain. No test on the banks' sums that would refuse it has been tried yet.

**Cost.** One more round trip between banks and hub in every round.

**Tests.** `RivalDraftsTest`. Q9 has only its script.

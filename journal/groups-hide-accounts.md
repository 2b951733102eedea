# The hub judged groups where the promises speak of accounts (Q6, Q9, Q15, K8)

**Found by** a tester of answers.

| How it showed | Cause | Fix |
|---|---|---|
| An id went to a cluster with none of its accounts (Q6) | Ids were matched before the banks refined, from one account a group | They are matched afterwards, on exact overlaps, and sent in `cluster-ids` |
| Twenty tight webs were lost, at 11.5 times `central` (Q15) | The hub sees no weight inside a group, so a small web looked loose | A bank leaves a region ungrouped if groups would hide over a quarter of its weight |
| A sound round was refused for a false reason (Q9) | The reason counted groups as vertices | It counts accounts, and says when to use smaller groups |

**What failed.** The rule for webs first caught stretches of chains too. With only some of a chain grouped, a round had 37 times `central`'s conductance in an existing test. The rule now
asks for more than two inner neighbours an account.

**Mixed groups (K8).** Sparse communities with no home bank got mixed groups, and were published at 0.8 of their grain. Between groups the hub's clusters were not weak, so its test passed.
Each bank now tells the hub how many accounts refinement took out of their group's cluster. The round is refused if that is over 0.2 of what random groups would misplace. The script's graph has 0.42, and eight
hard graphs of 100,000 accounts 0.01 to 0.16. It is also refused if no draft passes the hub's [bar](one-draft-is-unstable.md).

| Tried on 1,502 rounds of small hard graphs | Refused | Published, and broke a bound that `central` kept |
|---|--:|--:|
| Before | 174 | 104 |
| The test for strays | 298 | 65 |
| Eight turns of refinement between the banks, and no test | 7 | 165 |
| Both, without the test for weak clusters | 296 | 57 |

Eight turns do mend the script's graph (Rand index 0.9 for 0.5), but they would need the test all the same, and cost seven more trips. We had expected the gain in the banks' sums to tell mixed groups, with no new message.
At the same rate of refusals it caught 28 breaks, and the strays 48. What is left to gain after refinement was no better than they, nor was the test for weak clusters on accounts.

**Still open.** Where groups fuse close communities, or all of them beside long chains, no account strays and nothing shows. Of the rounds that the new test refuses, about two in three would have kept the bounds.
The manual has [the figures](../docs/methods.md#limits).

**Cost.** One more round trip between banks and hub in every round.

**Tests.** `RivalDraftsTest`, and `GroupsTest` for rounds that must be published. Q9 has only its script.

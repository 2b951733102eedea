# Two killed voters were said to have run out of memory (E3)

**Found by** a tester of engines. Two of five voters were killed in turn while their engines' heaps were over 70% full. The round was refused, though it fitted.

**Cause.** Two such losses at one count of messages were taken for proof. In a team of one that count is always zero. And the rule is older than the engine: a full heap now ends only the child process, which says so itself.

**Fix.** The count of messages is no evidence any more. The round is refused at the fourth such loss, which is more than the largest site may lose and keep its quorum, and the reason says only what was seen.

**Not chosen.** Deleting the rule. Where a container's limit kills the node with its engine, a round that is too large would then kill a node in each of 64 attempts.

**Cost.** Such a round kills four nodes in turn, not two. Four unrelated kills of a nearly full engine's node in one round still refuse it.

**Test.** `SupervisorTest.aRankThatMayExhaustNodesIsKeptFromTheVotersAndRefusedOnlyAtTheFourthLoss`. It replaces one that demanded the refusal at the second.

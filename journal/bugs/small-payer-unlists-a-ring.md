# A payment of 100 took a ring off the list (VE6)

**Found by** a tester of rounds' answers. One member of the ring cashed out more than the payer had outside.

**Cause.** There were three. A seeded test of 40 such rings showed the last two.

- The second search dropped accounts by the *sum* that they have outside, so the member went before the bystander.
- The test that a part feeds itself came after the choice of parts. The search chose the ring without that member, the test then threw that chain out, and nothing was left.
- A group that only just qualified with its bystanders was not searched again, and then failed on the banks' finer sums.

**Fix.** `Bystanders` drops by *share*, and begins by dropping nobody. `Dendrogram` chooses only among parts that feed themselves. A group with outside money is searched again unless it would qualify with its weights rounded the other way.

**Wrong guesses.** The new order alone still lost 6 rings of the 40. Taking the heaviest of all steps' parts listed one ring with bystanders in place of a member.

**Cost.** Each failing group is searched until it has no such account left, one account at a time, on its own edges. Not timed by itself.

**Test.** `HouseholdsTest.norDoSmallPayersWhoHaveLessOutsideThanAMemberHas`.

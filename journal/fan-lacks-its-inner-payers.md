# A fan-in lacked the payers at its own bank (V11)

**Found by** a tester of leads: of nine like payers, three of the four at the collector's bank were missing.

**Cause.** An inner link loses more points than a joint can give. I first gave those back after the swap, and nothing changed: with the collector's crowd against them, such links were not even picked.

**Fix.** `Fans` makes an inner link live, without that loss, if three live links with other banks are like it at one account, within five days. In the first attempt, two in place of three put 3 and 1 more honest groups among the first 50, on two seeds.

**Cost.** One sort of the live links and a pass over the pool, for each list. **Test.** `FlowsTest`.

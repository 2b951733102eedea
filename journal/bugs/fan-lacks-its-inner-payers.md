# A fan-in lacked the payers at its own bank (V11)

**Found by** a tester of leads: of nine like payers, three of the four at the collector's bank were missing.

**Cause.** An inner link loses more points than a joint can give. I first gave those back after the swap, and nothing changed: with the collector's crowd against them, such links were not even picked.

**Fix.** `Fans` makes an inner link live, without that loss, if three live links with other banks are like it at one account, within five days. In the first attempt, two in place of three put 3 and 1 more honest groups among the first 50, on two seeds.

**Cost.** One sort of the live links and a pass over the pool, for each list. **Test.** `FlowsTest`.

## Patterns found

These are four new seeds of the study's generator, with 200,000 accounts and the first 100 flows. The new build also has [the change to joints](every-site-sees-a-watch.md).

| Patterns | 50 | 49 | 50 | 47, on busy accounts |
|---|--:|--:|--:|--:|
| Release 0.5, through `run` | 46 | 49 | 47 | 18 |
| This, through `run` | 46 | 49 | 46 | 21 |

The differences seem to come from the run, probably through the ledger's order, which breaks ties. Loaded alike in one process, both builds found 47 on the third seed, and the old and new scores both found 22 on the fourth.

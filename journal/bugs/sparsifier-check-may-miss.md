# Can the sparsifier's check miss a breach of ε? (K10)

**Found by** reading. A bank's measurement is a lower bound, and does not see other banks' errors. A tester of answers saw no breach in 16 audited rounds.

**What was tried.** A search climbed towards the shapes on which the merged graph's true error is highest. It varied the banks, the size of communities,
density, the spread of amounts, the weight across cuts (down to 1e-8), accounts that all banks pay, payments in one direction only, and ε from 0.15 to 0.7.
Small graphs were measured exactly, and the others by `verify`'s Lanczos, which shares no code with the banks' search.

| Accounts | Banks | Samples | The worst true error, in ε | The most that the banks missed, in ε |
|---|---|--:|--:|--:|
| 12 to 300 | 1 to 64 | 2,303 | 0.88 | 0.09 |
| 1,000 to 12,000 | 1 to 12 | 835 | 0.88 | 0.07 |
| 60,000 to 200,000 | 1 to 12 | 71 | 0.87 | 0.03 |
| 95,000 to 120,000 a bank, 4% in communities of 6 to 80 with conductances up to 0.4 | 1 or 2 | 10 | 0.88 | 0.02 |

The last row is for shares that are too large for the long search. It has few samples, and [an earlier study](../small-communities.md) of such shares reached 0.96 ε.

**Result.** No sample broke ε. Banks accept up to 0.88 ε, and what they missed was always less than the other 0.12. Nothing was changed.
This is evidence and no proof: shares of millions of accounts were not tried, and the promise stays one of high probability.

**A wrong guess.** The first search climbed on the true error alone, and stuck at 0.88 ε, where the check works as it should. The others also reward what the banks miss.

**Test.** `RandomConsortiumTest`, of which `-Dcrosscut.consortia` runs more.

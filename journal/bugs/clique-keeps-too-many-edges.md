# The clique's sample was too large at one seed in 4,000 (J29)

**Found by** a tester who ran the seeded tests on further seeds. At seed 1777 a clique of 80 keeps 994 of its 3,160 edges, and the test allowed 959.

**Cause.** The test was wrong. It bounded every draw of a random count just above the largest that it had seen. That sample keeps the promise, with an error of 0.41. These are 8,000 seeds:

| Edges | Without a repair | With one |
|---|--:|--:|
| 740 to 839 | 7,975 | 0 |
| 880 to 959 | 11 | 12 |
| 960 to 999 | 2 | 0 |

**A wrong guess** was a second repair. Seed 1777 has none.

**Fix.** The test keeps its seeds and bounds, and also runs the 400 seeds from 1600, of which one may reach 1,039. A tester who reviewed my first replacement found it less strict than the old test. No cost.

**Test.** `SparsifierTest.aCliqueOfEqualWeights…`.

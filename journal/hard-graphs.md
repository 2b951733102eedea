# Testing on hard graphs

**Problem.** The promises held on the tidy payments graph from the first round. That said little
about other graphs, and an independent checker takes about 11 minutes on the stand-in.

## The verifier

It sums the graph with its own code, so that a fault in the ledger cannot cancel out. Exact decimals
for every pair would cost an object each. But positive amounts cannot cancel, so only pairs with a
reversal are summed exactly, on a second reading.

Its ε comes from Lanczos steps with rough solves, and only ratios of real vectors are reported. On
the same exports as the independent checker:

| Graph | Ours | Independent |
|---|---|---|
| Payments, capped | 0.625 to 1.421 | 0.626 to 1.420 |
| graphchallenge-50k | 0.635 to 1.378 | 0.637 to 1.375 |
| ethereum-xblock | 0.797 to 1.182 | 0.797 to 1.182 |
| email-eu-core | 0.682 to 1.319 | 0.682 to 1.319 |

The stand-in takes 92 s on a busy 32-core machine, the centralized run included.

## What the table found

The first run (`3c61e8a`) kept ε on every graph that it published, and failed elsewhere.

| Graph | Finding | At `cc3993c` |
|---|---|---|
| `hashed-banks` | Refused: naming ghosts took the round to 11.1 MB, over a bound of 7.8 | 3.8 MB |
| `chains` | 84% of accounts in one cluster, Rand index 0, and every check passed | 3%, and 0.985 |
| `many-rings` | Worst rank 2.12 times the centralized run's | 0.99 |
| `nested` | Mean conductance 1.12 times the centralized run's, Rand index 0.54 | 0.98, and 0.956 |
| `mixing-40` | Rand index 0.29 | 0.927 |

`chains` is why the table shows the largest cluster and the Rand index beside conductance.

## What the table missed

We assumed that the largest graphs would be the hardest. One test at 4,000 accounts then failed, and
some hundreds of in-process rounds over sizes, seeds and k showed two faults that the table never
meets.

- **A true community with a third of the accounts.** The cap on giant clusters split it at the hub
  and not in the centralized run: 21 of 40 rounds on one graph broke the factor of 2. After
  `88c3420`, none of 12 did.
- **k far above the planted number.** With ten crisp clusters and k = 40, the hub split communities
  that the centralized run kept whole. At `5b441af`, 6 of 15 rounds broke the factor of 2, by up to
  2.75. At 100,000 accounts, with k up to four times the planted number, the worst was 1.56. See
  [spare labels](spare-labels.md) for the fix; `table --k` varies k.

## What only the independent checker sees

`verify` compares with the centralized run, not with an independent textbook run. Against that, at
`5b441af`, the median conductance is 2.52 times the textbook's on `mixing-40` and 3.80 times on
`nested`, where the promise is 2. Both runs recover the planted communities (Rand index 0.92 and
0.95), but the promise is broken as written. Of twelve more graphs checked, nine passed, the
textbook was no reference on two, and on `chains` it did not finish in four minutes.

## Details that the manual leaves out

- `verify` checks the grain because one giant cluster with k − 1 tiny ones has low conductances, but says nothing. For that reason a textbook run with such a result is skipped. So is one that, with k of 3 or more, gives one cluster over 90% of the accounts with three or more neighbours, and one whose bound provably rules out the promised grain.
  Either independent run is skipped if the planted clusters themselves break its bound.

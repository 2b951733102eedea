# Two banks' errors at the same accounts added up to more than ε (E2)

**Found by** a tester of engines. At ε = 0.1 each of two banks passed, and the merged sparsifier erred by 0.13. A new generator then showed it at the default ε too, with accounts dealt to two banks at random.

**Cause.** Each bank measured its error against the energy of all banks' pairs at its accounts, as if the others' were exact. So each could spend nearly the whole ε.

**Fix.** A bank counts only a part of the others' conductance, the *credit*. It follows from [an inequality](../../docs/sparsifier.md#how-the-banks-errors-add-up) in which rounding adds linearly and sampling in quadrature.
It is 0.48 for two banks at ε = 0.5, and 0.08 at ε = 0.1, where rounding takes nearly all. The same number now sets the least rate at a ghost, in place of a constant of its own.

**What was tried.** Figures are a round's bytes over those of 0.5, on one seed, with nine banks.

| | Home banks | Accounts at random banks, 45 payments each | 200 equal payments each |
|---|--:|--:|--:|
| Credit divided by the root of the peers, also for the rates | 1.05 | 1.28 | 2.03 |
| By their fourth root, as supports are rounded down | | 1.13 | 1.68 |
| **The same, and a first draw counts a ghost's credit 1.7 times** | 1.01 | 1.03 | 1.24 |

The first needs one assumption less. But its true error in the last column was 0.35 ε, and by arithmetic its bytes would break the traffic bound at 100,000 accounts.
No credit at all needs no assumption, but the boundary then [grows with the transfers](../boundary-bound.md). The factor of 1.7 only chooses the first sample, which is measured like any other.

**Result.** These are whole audited rounds in one process, on seven kinds of graph with 2 to 16 banks and ε from 0.1 to 0.9. The error is that of `verify`'s Lanczos, and so a lower bound.

| Rounds | Over ε in 0.5; the worst, in ε | Now |
|---|---|---|
| 280 of up to 4,000 accounts, used while fixing | 2; 1.09 | 0; 0.92 |
| 1,000 new ones | Not run | 0; 0.95 |
| 10 of 70,000 accounts, with over a million payments at a bank | 1; 1.12 | 0; 0.89 |

Two of the ten were [refused for their bytes](small-communities-pass-the-bound.md), by both builds.

**Cost.** Beside the table's bytes, more repairs where most pairs cross. Of the eight large rounds that were published, one went from no repair to eight and had 36% more bytes. The others had 0 to 9% more.
A bank that still runs 0.5 measures as before.

**Test.** `MergedErrorTest`. Its three named graphs err by 1.26, 1.26 and 1.03 ε in 0.5.

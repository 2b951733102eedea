# A corrected full reversal had nothing to reverse (B25)

**Found by** a tester of the ledger. The file was refused.

**Cause.** The dry run read the pair's sum with the old reversal still in it.

**Fix.** A row that corrects a reversal of the same pair is not asked about.

**Test.** `GuardsTest.aCorrectedFullReversalHasSomethingToReverse`.

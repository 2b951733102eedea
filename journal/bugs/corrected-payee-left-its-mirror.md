# A corrected payee left its old mirror (B24)

**Found by** a tester of the ledger. `reconcile` disagreed for good.

**Cause.** With ids by account, every mirror's name had its payee, also in a file that has the payer's numbers.

**Fix.** A file says whose entry a row is, as for [B11](entry-numbers-of-two-accounts.md). A feed's mirrors are still taken as the payee's entries.

**Test.** `GuardsTest.aMirrorInThePayersNumberingFollowsItsPayeeAndAnEarlyOneIsStillKnown`.

# Standing orders with non-members were saved only once (B6)

**Found by** a tester of the ledger. February's undated file was taken without its salary and rent, also under `--as-new`.

**Cause.** Only owned rows were in a day's counts, so the file was never in doubt.

**Fix.** A day counts every row but mirrors.

**Old data.** Release 0.5 did not count such rows among a day's saved ones. They stay out of a dated day's counts, or every grown export would be in doubt after the upgrade. In an undated file they count.

**Test.** `GuardsTest.aStandingOrderWithANonMemberPutsItsFileInDoubt`.

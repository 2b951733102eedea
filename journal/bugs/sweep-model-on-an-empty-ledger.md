# The model of sweeps failed on two further seeds (J29)

**Found by** a run of further seeds. Seeds 3003 and 3101 threw in `Accounts.page`.

**Cause.** The test's own. Their first night draws no new row, and it read the first page of names of a ledger that had none. A round asks only for the pages that there are.

**Fix.** The test allows for an empty ledger, and any seed now gives it a window of 1 to 7 days.

**Test.** `SweepModelTest`, seed 3101.

# `reconcile` crashed during an upgrade

**Found by** a tester of the operator's tools. A bank that still ran 0.2 sends no digest of its payees, and the command ended with a `NullPointerException`.

**Fix.** A missing digest covers no rows, as that of rows saved by 0.2 already did. **Cost.** None. **Test.** `ReconciliationTest`.

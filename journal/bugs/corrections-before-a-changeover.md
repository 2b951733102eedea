# Corrections before a changeover were skipped (CA6)

**Found by** a tester of clients. The bank knew the ids, and kept the old rows.

**Cause.** Such rows were dropped before their names were looked up.

**Fix.** One that may correct reaches the ledger, which applies it to a known name and never adds it.

**Test.** `GuardsTest.aRowFromBeforeTheChangeoverCorrectsAndNeverAdds`.

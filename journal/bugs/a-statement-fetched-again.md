# A statement with no references counted twice when it was fetched again (I15)

**Found by** a tester of input files. Each download had a new `Stmt/Id`.

**Cause.** An entry's made-up id had the statement's Id in it.

**Fix.** The id stays, so that what 0.5 saved is still known. The entry also leaves [traces](booked-reversed-and-booked-again.md) of its content, and of that at
the running balance. An equal entry at the same balance is the same one. Without balances, a day must be wholly known or wholly new. Anything else is refused
until `--resume` or `--as-new`.

**Test.** `ReportsTest`.

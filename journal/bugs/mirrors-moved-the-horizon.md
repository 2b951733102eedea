# Forgotten mirrors got owned rows refused (B13)

**Found by** a tester of the ledger. The bank had never saved an owned row.

**Cause.** Mirrors shared the shelves, the limit and the horizon.

**Fix.** They have their own shelves and horizon, go first, and push no other name out.

**Cost.** Three days of mirrors may lie beyond the limit.

**Test.** `GuardsTest.mirrorsNeitherPushOutOtherNamesNorMoveTheirHorizon`.

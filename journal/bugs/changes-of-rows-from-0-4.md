# An update of a row from release 0.4 counted beside it (OA7)

**Found by** a tester of operators' tools. A delete got 200 and left the row.

**Cause.** Converted rows have no names, and a feed that goes on is never checked.

**Fix.** Its update or delete of an unknown id is refused if the account is known and the row is undated or booked by the upgrade. Its inserts still pass.

**Cost.** An update that books a pending row of those days is refused too, until the sender says to add it.

**Test.** `GuardsTest.anEarlierReleasesRowsStopANewSourceAndAFeedsChangesOfThem`.

# A stream was forgotten before its rows (B12)

**Found by** a tester of the ledger. Rows that were booked ahead counted twice after a replay.

**Cause.** Streams were forgotten by the erasure of undated rows alone.

**Fix.** A stream stays while any dated bin of its time or before does. The table's bound still forgets idle streams once it is full.

**Test.** `GuardsTest.aStreamIsKeptWhileItsRowsAreBookedAhead`.

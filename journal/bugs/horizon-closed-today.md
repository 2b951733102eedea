# One row that was booked ahead closed today (CA2)

**Found by** a tester of clients. Under a low limit, the live feed got 409 for a day.

**Cause.** A shelf was forgotten as soon as its day had come.

**Fix.** The limit forgets no day of the last three.

**Test.** `GuardsTest.aRowThatWasBookedAheadDoesNotCloseToday`.

# An old version came back once its correction was forgotten (CA15)

**Found by** a tester of clients. A deleted payment, booked 20 days ahead, was saved again.

**Cause.** A name moves to its correction's day, and is forgotten with that.

**Fix.** `FormerDays` leaves a mark with the version on the day that the name left.

**First try.** Closing the former days with the name works only for days that have passed. Closing a future one would stop the feed on that day.

**Test.** `GuardsTest.anOldVersionIsNotNewOnceTheDayOfItsCorrectionIsForgotten`.

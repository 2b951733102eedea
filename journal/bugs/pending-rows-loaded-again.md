# A pending row took back the payment that it had become (I16, B10)

**Found by** a tester of inputs, for files, and a tester of the ledger, for feeds. Monday's rows were refused once Tuesday had settled them, and the advised `--correct` erased those payments.

**Cause.** Pending, failed and cancelled rows were all just "no payment", which conflicts with a saved one.

**Fix.** A payment is pending before it is booked. So `Meaning` leaves out a pending row unless it has a version or is an update, on every path. No logged entry is applied differently.

A failed row still conflicts, since it may be the later word. The refusal now says how to leave out such rows if the file is the older one.

**Test.** `WithIdsTest.anEarlierFileTakesBackNothingThatHasSettledSince`.

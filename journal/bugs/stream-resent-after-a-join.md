# A stream's rows never became edges after a join (M9)

**Found by** a tester of joins and departures. The reply counted them as `owned`, and nothing was saved.

**Cause.** Offsets said that a row was saved, and not in which role.

**Fix.** `ByOffset` keeps a payment with a non-member under its stream and offset, and moves it when it comes again. With ids, the name does that.

**Cost.** One name for each such payment. Those that release 0.5 saved have none, so they are refused until the sender says whether to add the edge beside the total.

**Test.** `RolesModelTest`.

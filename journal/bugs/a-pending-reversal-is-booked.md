# A pending reversal was refused once it was booked (FD2)

**Found by** a tester of feeds. In a change stream with no versions, a reversal under its payment's id was inserted as pending. The update that booked it got 409 `renamed`. Release 0.5 saves it.

**Cause.** A pending row with no version leaves no name. So the [guard against renames](updates-that-rename-a-payment.md) saw an update of an unknown name, whose id stood with the other sign.

**Fix.** Part of that guard is undone. An update with a status and no version is no longer refused for a saved row with the other sign, or with the money going the other way. The voter that parses it sets a bit in the row, at level 3 only.

**What failed.** The first try kept a mark for each new name that came as no payment. It changed nothing for pending rows, since the readers drop those before they are named.
Keeping them would have their dates and accounts checked, and could refuse feeds that load today. Rows that were pending before an upgrade would still be unknown.

**Cost.** In such a feed, a true change of the sign left the old row. Booking a pending receipt was still refused if another payer's had the same id, payee and amount.

**Second fix.** A row that is dropped now [leaves a mark](updates-that-rename-a-payment.md) made from its cells as they are written, so nothing of it is checked. The exception above holds only beside a row that its stream did not show from the start.

**Tests.** `OtherNamesTest.anUpdateThatBooksAPendingReversalOrReturnRenamesNothing` and `pendingRowsThatAreAlikeAreAllBooked`. `NamesModelTest` has the rule.

## In a file (KE4)

A tester of clients found three such refusals in `ingest`. Two are fixed: an update renames no row that is inserted after it, and the `D` of a failed row is no debit.
A file that books its own (FG8) or an earlier file's pending reversal is still refused, until `--as-new`. For an earlier file's, the bank and the file hold just what they would if the update had changed the payment's sign, so to accept it would trade a refusal for a wrong sum.
A fix needs files to send their pending rows, and was not built. `ChangeFeedsTest` has all three.

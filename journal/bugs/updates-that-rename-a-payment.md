# A feed's update of the sign or the payer left the old row (J10)

**Found by** the fixers of the same fault in files, and of J10.

**Cause.** The sign, the payer's bank and the parts of the `id_scope` are in a name. The update was an unknown name, and was added.

**First fix.** It is refused if the same id stands with the other sign, or with the same account here, amount and day. It cannot simply replace that row: a refund under its original's id, which was pending until this update, has the same bytes.
The check comes after the batch's last row, since a delete may follow. This missed a change of both payer and amount, a change of the scope's day or account, and [any sign in a feed with a status and no versions](a-pending-reversal-is-booked.md).

**Second fix.** The bank now keeps two things about a change stream's batches. A row that is no payment leaves a mark, which the update that books it uses up (`AwaitedUpdates`). And a saved row records that its stream showed it from its insert on.
Beside such a row, an update with neither a name nor a mark is refused more widely: for any other sign, and for another payer with the same amount or the same day. Under a scope, further names lead to the row with the same accounts on another day, or with the same other end, day and amount in another statement.

**Wrong guesses.** A mark that stayed would have excused every later rename of a row that was once pending. Applying the wider rule to all saved rows would have refused the reversals that were pending at an upgrade or in a snapshot file, and feeds that call every row an update.

A tester of the changes found that the marks were miscounted (FE1, FE2). Two pending rows with no `from_bank` shared one, a refund that was pending with 0 had the wrong sign, and a row that was pending twice had two. Now each insert adds one, and only an update uses one up.

**Cost.** In a change stream, one more name for a non-member's receipt, for each pending or deleted row with no version, and for each of the scopes `day` and `account`.
A stream that starts with no snapshot may be asked about an older payment's update, if a new payment has its id and account, and its amount or day.

**A failed order (FE10).** With ids by day, its mark excused a change of the next order's day, and a refund took over its payment's lead. Now a lead has the sign, and a failed row that waits alone keeps its day.
An update for another day is refused if a later payment stands, since it may be either row's. Beside several waiting rows, it is still excused.

**A cancelled order (KI11).** A tester of clients cancelled one day's row and booked it again, while another day's was pending. The cancellation added no mark, yet the booking used one up, so the pending row's own booking was refused.
A mark for each cancellation would have left spare ones, and each lets a rename pass in silence. So such cancellations are counted apart, and only the booking of a saved name uses one up. The count ends with the last mark, and entries from before revised batches keep none. `SiblingsTest` has both sides.

**What stays.** A row from a file, or from before level 3, has only the first fix. The bank did not see what was pending beside it, so a changed sign and a booked reversal come with the same history and the same bytes. Refusing both was the first fix's own bug.
An update that changes more at once, such as payer, amount and day, shares nothing but the id with its old row, as other banks' payments do. A row that is deleted or never booked leaves a spare mark, which excuses one rename to its own sign and payer. Its own late booking has the same bytes, and a topic deletes a refund and brings it back so. A mirror that is renamed stays, and `reconcile` shows it.

**Tests.** `OtherNamesTest`, `NamesModelTest`. `NightsModelTest` checks that a table with look-alike pending rows is never refused as batches or as a stream.

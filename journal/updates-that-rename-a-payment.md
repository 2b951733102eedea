# A feed's update of the sign or the payer left the old row (J10)

**Found by** the fixers of the same fault in files, and of J10.

**Cause.** The sign and the payer's bank are part of a name, and with ids by account the payer's account is too. The update was an unknown name, and was added.

**Fix.** It is refused if the same id stands with the other sign, or with the same account here and the same amount. It cannot simply replace that row: a refund under its original's id, which was pending until this update, has the same bytes.
Refusing every update of an unknown name would stop each feed that books pending rows. The check comes after the batch's last row, since a delete may follow.

**Cost.** A third name for a non-member's receipt, in change feeds and with ids by account.

**What stays.** With a status and no version, a change of sign [is not refused](a-pending-reversal-is-booked.md). An update that changes the payer and the amount at once looks like another bank's payment with the same id. A mirror that is renamed stays, and `reconcile` shows it.

A receipt from before level 3 has only the name that its payer's account is hashed into. Finding it from another account takes 2³² lookups, or a scan of all names in the thread that applies the log. Neither was built.
Refusing each correction of an unknown receipt on such a day would stop ordinary feeds at the upgrade.

**Tests.** `OtherNamesTest`. `NamesModelTest` now follows the refusal's advice. `GuardsTest` has the early receipt as a known bug.

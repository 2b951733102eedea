# A rollback during the hub's outage went unnoticed (P20, J1)

**Found by** a tester of restores.

**How it showed.** A lone voter was started on a copy that was made while the hub was down. A round had 1,493 of 1,993 transfers, though another bank had been in touch throughout.

**Cause.** Only the hub kept watermarks.

**Fix.** Banks keep each other's too; in a crowd, their two neighbours'. A tenure asks each site, and replaces that site's watermark only once the log has accounted for it, so the evidence of an absent site stays.
A round waits up to 6 s for a site's answer. A watermark names the log's last loss, so that a late witness does not report an accepted one again.

**What is left.** [The proof](a-restored-bank-is-in-doubt.md#what-cannot-be-fixed) covers a snapshot after which no other site has heard from the bank. It also covers a copy of the running folder, if a dead machine's
files may be moved without an operator: read "started again" there as "copied, and started". That stays allowed, since the checker of clients' records makes its power cuts so.

One case is outside the proof. A leader's age stands still until it has heard the publishing hub, lest it outgrow that hub's watermark. Such a leader's watermarks show a rollback only if one left after the first lost batch.

**Cost.** A watermark of 160 characters a second to each other bank, between rounds, and one more small file to sync. Below level 3, a witness that was away during a second loss asks for one more `accept-loss`.

**Test.** `WitnessesTest`. `RestoredDataTest` has what is left, as a known bug.

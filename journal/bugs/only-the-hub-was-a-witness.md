# A rollback during the hub's outage went unnoticed (P20, J1)

**Found by** a tester of restores.

**How it showed.** A lone voter was started on a copy that was made while the hub was down. A round had 1,493 of 1,993 transfers, though another bank had been in touch throughout.

**Cause.** Only the hub kept watermarks.

**Fix.** Banks keep each other's too; in a crowd, their two neighbours'. A tenure asks each site, and replaces that site's watermark only once the log has accounted for it, so the evidence of an absent site stays.
A round waits up to 6 s for a site's answer. A watermark names the log's last loss, so that a late witness does not report an accepted one again.

**What is left.** [The proof](a-restored-bank-is-in-doubt.md#what-cannot-be-fixed) covers a snapshot after which no other site has heard from the bank. It also covers a copy of the running folder, if a dead machine's
files may be moved without an operator: read "started again" there as "copied, and started". That stays allowed, since the checker of clients' records makes its power cuts so.

**Cost.** A watermark of 160 characters a second to each other bank, between rounds, and one more small file to sync. Below level 3, a witness that was away during a second loss asks for one more `accept-loss`.

**Test.** `WitnessesTest`. `RestoredDataTest` has what is left, as a known bug.

## A leader that had yet to hear the hub

**How it showed.** With the hub down, a bank restarted and was heard by another bank. It then saved a batch unheard, and was rolled back in place. All nodes were healthy.

**Cause.** Such a leader's age stood still, lest it outgrow the hub's watermark before it was compared with that.

**Fix.** From level 3 an age grows by a million a second. Until the hub is heard it *creeps* by one a second, while some site takes watermarks and none has shown a loss. So those watermarks outdate any earlier snapshot,
and it takes eleven days to pass a lost second of full growth. Keeping the skipped ages on the disk was rejected on paper: voters follow each other's ages, so a wrong gap would be a false loss.

**What is left.** An age is compared with the one that the leader began with. A witness that returns only after the bank has outgrown its watermark, and changed its leader, shows the rollback only if it heard of a lost batch. That was so before. A test of it on real nodes depended on timing, and was dropped.

**Cost.** A small synced write each second in such an outage. No format changes.

**Test.** `RestoredSitesTest.soIsOneWhoseLeaderHadYetToHearTheHub`, which failed before.

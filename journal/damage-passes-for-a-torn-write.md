# Damage passed for a torn write at a site's only voter

K1, a known issue that a tester of saved data reproduced: a zeroed sector dropped 1,000 acknowledged transfers, and the next round was published.

**Cause.** The log alone cannot say whether its end was ever synced.

**Fix.** `CommitMark` records how far the log is committed. A site's only voter syncs it before it applies an entry, and a log that ends
before its mark is damaged. Other voters write it without a sync, since a survey finds what they lack.

**Tests.** `LostWritesTest`. **Cost.** A second sync for each commit at a site with one voter, so about twice the wait on a slow disk.

**Still open.** Ratis appends into the sector that holds the end of the last entry. If a power cut garbles that whole sector, the loss is now
noticed, but not prevented: the voter refuses to start. Ratis offers no padding. The mark could hold a copy of the log's last 4 KiB, from which
`Segment` would mend it. That was designed and not built. `theOnlyVoterOutlastsAWriteThatGarblesItsSector` shows it.

# Damage passed for a torn write at a site's only voter

K1, a known issue that a tester of saved data reproduced: a zeroed sector dropped 1,000 acknowledged transfers, and the next round was published.

**Cause.** The log alone cannot say whether its end was ever synced.

**Fix.** `CommitMark` records how far the log is committed. A site's only voter syncs it before it applies an entry, and a log that ends
before its mark is damaged. Other voters write it without a sync, since a survey finds what they lack.

**Tests.** `LostWritesTest`. **Cost.** A second sync for each commit at a site with one voter, so about twice the wait on a slow disk.

**The last sector.** Ratis appends into the sector that holds the end of the last entry, and offers no padding. A power cut that garbled that whole sector was
noticed, but stopped the voter. So the mark of a site's only voter also holds a copy of that sector, a `LogTail`, and the same sync covers it. A start puts it back if the log
is then whole up to the mark, and drops what follows, which was never acknowledged. Any other damage is left as it is. Ratis does not tell where an entry lies in its file,
so a reader follows the entries' lengths. It costs two small reads and 4 KiB more written for each commit, and no further sync.
`RecoveryTest` had damaged a log of under 4 KiB, which is now mended, so its entries are larger.

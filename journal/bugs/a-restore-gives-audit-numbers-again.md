# A restored audit log gave its numbers again (P13, RB3, VD2)

**Found by** a tester of upkeep.

**How it showed.** A collector that read by `after=` got 0 of 11 new lines, and never saw `accept_loss`.

**Cause.** The trail went on from the backup's last line.

**Fix.** Each trail has a floor, in a file that can be told from its copies. For a trail that is empty, copied, restored or overruled, it becomes 100 numbers for each millisecond since 1970, which no trail has reached.
Only synced lines are served, so a power cut takes back none that a collector has.

**What failed.** At first only `restore` leapt. A tester of the core put a stopped voter's folder back by hand, and the collector missed `accept_loss` again. An empty disk began at 1.
Then an overrule counted only at a start, and a tester of voters gave it to running ones, as the runbook does. The floor now also follows the log's last overrule.
It follows a bank's last loss too, since a watermark can show a rollback that no operator has told of. A bank that has had a loss gets one gap for it after the upgrade.

**What is left.** A snapshot that is rolled back in place looks, until an overrule or a watermark tells, like a restart, after which the numbers must go on without a gap. Leaping at every start would cover it, but a gap would then no longer tell of lost lines.
Leaping only after a crash would miss a stopped voter's snapshot, and have every `kill -9` tell of a loss.

**The collector as a witness.** It got 409 only until the trail had grown past its place, and then missed lines in silence. A voter now saves the highest number that it has told any reader, before it answers,
and an `after` above that and the floor gets 409. A second collector is still misled if the first has read past its place by then.
My first version did so at level 2 as well. A tester of the fixes went back to 0.5, which serves lines without saving that number, and then got a false 409. It now begins with a voter's first read at level 3.

**Cost.** A new voter cannot know that it never had a trail, so its numbers have 15 digits too. A read of the log may wait for a sync, and for a small file's.

**Test.** `AuditFloorTest`, which has what is left as a known bug, `AuditTrailTest` and `AuditTest`.

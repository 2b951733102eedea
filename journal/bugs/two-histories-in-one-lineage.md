# A returning disk shared a term with the site, and voters diverged

**Found by** a tester of restores, and again after a first fix by a tester of clients' records.

**How it showed.** One voter was paused while the other two elected a leader, saved batches and lost their disks. One got a backup, one started empty, and the
paused one woke. They saved 500 rows. Then a lost disk came back and was admitted. It answered 3,080 rows where the others had 3,501, and later led.

**Cause.** A new [generation](old-disk-after-several-backups.md) begins only when all voters start at once. Here two histories had one `Lineage`, and both had
elected the backup's term plus one. Raft takes entries of one term and index to be equal.

**Fix.** Each disk has a `History`: for each term, its first index and the random id that its leader puts on every entry. It is read from the log, and
kept in the checkpoint's manifest, so it always matches the disk. Reports carry it. `Forks` compares them for three things that one history cannot hold: a term
with two leaders, an index that was committed twice, and a best log that lacks a committed entry. A disk that most voters contradict stays out unchanged. If no
majority settles it, the voters that are starting all wait, and say why.

| Option | Verdict |
|---|---|
| Keep out a disk whose last term no running voter knows | The first fix. It missed equal terms, which are the usual case. `Forks` keeps it for the moments before the site's first commit |
| Begin a generation at every admission with no leader | My plan, dropped on paper. A running voter would have to take it up while its log still grows. And a paused leader that wakes still says that it leads |
| Make terms unique, by a random jump or the clock | Stops the mixing, but a returning disk with the higher term still wins, or is erased |
| **Compare what the disks hold** | Chosen. It needs no agreement, writes nothing, and does not depend on how the fork came about |

**Limits.** Two disks of the history that was given up outvote one of the new, if all three voters start at once. That one is left unchanged. A checkpoint
from before this change tells only its last term.

**Tests.** `LineageTest.norDoesItIfAStaleVoterRanThroughTheRestore`, `SurveyTest`. `start` waited five minutes for such a voter, and now returns with
the reason: `LostDisksTest`. It also waited where all voters had answered and no majority settled it: `SurveyTest.aStopNeedsAnOperatorOnceAllHaveAnswered`.

**Cost.** About 12 bytes for each of the last 1,024 terms, in each manifest and report. A running voter walks its unapplied entries for a report.

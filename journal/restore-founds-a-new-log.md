# A restore founded a new log, and a foreign folder erased a site

O1, O17, O18 and O5, found by a tester of the operator's tools.

**How it showed.** In the runbook's restore, two empty voters that started before the one with the backup began a log of their own, and
then overwrote the backup. The same befell a slow survivor, and the hub. One voter on a staging cluster's folder erased the two sound ones.

**Cause.** `Survey` took an overruled majority of empty voters for a site. Nothing said which log a disk held, so Raft compared the terms of unrelated logs.

**Fix.** A log has a `Lineage`: a random id from its founding, and one more for each overrule, with the position at which that cut it.
Reports carry it, and a `Stamp` on every vote and append keeps different logs apart. Founding needs all voters. An overrule needs a log,
waits for a voter that is loading, and gives a silent one 10 s. A disk of another lineage, or with entries past a cut, stays out unchanged.
Folders of earlier releases have no lineage, and get one as a new site does, from the voter with the longest log.

**Dropped on paper.** An id derived from the position would repeat when one backup is restored twice. Letting the election choose among
ids strands a leader that dies with one entry written. So the voter with the longest log draws the id before any election.

**Limits.** Two folders that have never run under 0.4 cannot be told apart. A survivor that starts after an overrule has gone on is not erased, but its extra entries are not used.

**Tests.** `LineageTest` (the backup starts in each place among three and five voters; `-Draft.restores=N` repeats it), `SurveyTest`, and `LostDisksTest` on real processes.

**Cost.** One more exchange of reports at founding, and 64 bytes a call.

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

## Folders of earlier releases

A tester of restores started a voter on another cluster's folder from release 0.3. It joined the upgraded site with the wrong rows, since Raft takes entries of one
term and index to be equal. At the site's first start it was worse: a foreign folder with a later term overwrote both sound voters (1,894,853 in place of 1,145,160).
I had written here that such folders cannot be told apart. They can.

| What a folder of 0.3 holds | Use |
|---|---|
| The secret's fingerprint | It holds none |
| Each entry bears the random id of its leader's process | A trait for each term. But five idle seconds empty the log |
| The checkpoint: when each kept clustering was asked for, the sum of all rows, the last batch's key and body | Traits, through `Machine.traits` |

Two disks are kin if they share a trait and differ in none. The site's `Traits` are those of most of its disks, and stay in its lineage for voters that come later.
A disk that differs stays out unchanged. One with no trait in common is moved aside and copied anew if it is behind. If it is ahead, the site stops and says so,
since it is either foreign or the only one with the last entries. Copying every follower anew was dropped: it costs each upgrade a full copy, and does not say which disk to copy.

## An overrule was spent too early

The same tester killed a voter just after an overrule. It had deleted its order, the others were still empty, and the site waited for a second one. Now a
generation that an overrule has begun counts as the order, once all voters have answered. A voter also saves the floor at which it was admitted, and is not counted as
lost while it is empty and another reaches that floor. The order's file goes only after the disk is repaired.

A tester of the operator's tools overruled a site's only voter while it ran, which did nothing: an order was void wherever there was a leader, and such a voter leads
itself. There it now always counts. `RecoveryTest` has it.

## Limits, tests and cost

**Limits.** A survivor that starts after an overrule has gone on is not erased, but its extra entries are not used.

**Tests.** `LineageTest` (the backup starts in each place among three and five voters; `-Draft.restores=N` repeats it), `SurveyTest`, and `LostDisksTest` on real processes.

**Cost.** One more exchange of reports at founding, and 64 bytes a call. The first start after an upgrade reads the log once more, and each start syncs one more small file.

# A restored bank has lost data until it proves otherwise (K2, O2)

**Found by** a tester of saved data and a tester of the operator's tools.

**How it showed.** A bank was restored from a backup and published without acknowledged transfers, unnoticed, if they came in its
last second, if the hub was lost too, if `bank.secret` had changed, or if they came while an earlier loss awaited `accept-loss`.

**Cause.** The only evidence was the hub's watermark, and its absence counted as proof that all was well.

**Fix.** The rule is turned round.

- A voter knows whether its folder is a copy: `Origin` writes a file that records its own inode and time of birth, anew at each
  start. A leader that finds a copy, and no majority of folders that were vouched for, logs `Doubted`. So does every overrule.
- A watermark that cannot be read counts as lacked. The folder keeps the keys of earlier secrets, so a change of secret alone is none.
- Watermarks go on while a loss awaits the operator, and name that loss. Without the name, a second restore of the same old backup
  would have passed for whole.
- Nothing clears a backup but a majority of other folders. A voter that has caught up beside such a majority is vouched for, with or without the hub.
- A bank's leader raises its folder's age every second, on the disk, and its watermarks carry that age. It stands still from a start until
  it has been compared with the hub's. So an only disk that is rolled back in place shows, even if every transfer that it lacks came while the hub was away.

## What a tester of restores then found

| It showed as | Cause | Wrong guess |
|---|---|---|
| 500 transfers, saved while the hub was away, were missing after a restore, unnoticed | A copy was cleared by the last watermark of a later run that had stopped in good order | That such a sign-off proves anything. Yet another run may have followed, unheard. It is deleted |
| The same after a rollback in place, from a snapshot that was older than the hub's last watermark | The watermark held only the last batch, which the snapshot had | That the hub's bits were "as they were" whenever no batch had reached it |
| Three voters that moved to new disks in turn, with the hub away or not yet upgraded, got `lost_data` | Only a leader that had heard from the hub vouched for a folder | My first script moved the leader last, and passed |

An entry in the log each second would have given every site an age. It was dropped, since an idle log is what triggers a checkpoint. Several voters
show each other an old disk, and a rollback of most of them at once is a loss of most disks, which only the watermark's batch can show.

## A power cut that passed for a restore

A tester of the core ran the checker of clients' records, whose power cut builds a node's folder anew from what was synced. Four of six sets then broke on
`lost_data`. A real power cut keeps its inodes, but moving a dead machine's files to another is just the same, and nothing was lost.

`origin` now says whether its voter was running. A copy of what a crash left is cleared if the hub has a watermark that the log holds, and some voter's age is at least
that watermark's. A backup, which is made of a stopped voter, never is. Each tenure raises the age before its first watermark, sends that at once, and is not healthy
until it has. Without that, a restore within a second or two of a restart would have passed.

This gives something up. A copy that is made of a running or killed voter, and restored with no overrule, goes unnoticed if the hub has heard nothing since it was
made. It had been noticed, and now belongs to the case below.

## What cannot be fixed

Take two histories of a bank's only voter. In both, a snapshot is taken of its disk, and no watermark reaches [any other site](only-the-hub-was-a-witness.md) after that.

1. The voter is killed at once, and started again.
2. The voter acknowledges a batch, is killed, and is started on the snapshot.

Its disk and every other site's then hold the same bytes in both, and no promise may depend on a mirror. So it acts alike in both. To stop rounds in the first
would make every restart wait for an operator. To rule out the second, an acknowledgment would have to wait for the hub, and ingest must go on without
it. So the runbook has every restore end in an overrule, which is logged. `RestoredDataTest` has this case as a known bug.

**A restored hub** brings back old watermarks. They prove less, but a bank replaces them within a second, and no doubt of a copy depends on them.
A bank that was itself restored since the hub's backup, and changes its leader just then, is asked for `accept-loss` once more.

**Tests.** `RestoredDataTest` (two), `OriginTest`, `RestoredSitesTest`, `LostDisksTest`.

**Cost.** A bank whose only folder, or most of whose folders at once, are copied to new disks needs `accept-loss` although nothing is
lost. So does every overrule. A bank's leader writes and syncs a small file every second.

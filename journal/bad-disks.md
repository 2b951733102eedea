# Disks that fail or hang

## A failed sync

When Linux fails a sync it marks the pages clean. They still read back, and the next sync succeeds without writing them. A voter that
reloaded after such a failure found its log intact, synced it again and acknowledged the retry. After a remount the log was damaged.

| Option | Verdict |
|---|---|
| Exit on a failed sync | The next process reads the same page cache |
| Leave a marker | The disk is failing, so the marker may not be written |
| Read the log with `O_DIRECT` | Not on every file system, and it does not cover a killed process's unsynced tail |
| Copy the open segment to a new file at every repair | Chosen. At most 8 MB, and it needs no knowledge of what failed. |

Closed segments need no copy. I feared that they did, since Ratis swallows errors while it closes one, but version 3.3.0 syncs before any
task that is not a write. An upgrade of Ratis should check that again.

Elsewhere the rule is that a file whose sync failed is deleted, and that a resumable copy loses its resumable name before it is synced.
Checkpoints were already safe: a failure restarts the voter, which empties the scratch folder. The audit log promises no durability at the
time of a reply, and only logs a failed sync.

With the old repair put back, `HostFaultsTest` ends with all three voters reporting damage. My first attempt at that control passed, for a bad
reason: the old repair on top of the new `Disk.publish` deleted the segment, and the test did not ask for an earlier batch. It does now.

## A hung sync

Ratis commits nothing beyond the leader's own synced index, while its heartbeats go on. So a leader with a hung disk stopped its bank
for as long as it hung.

| Option | Verdict |
|---|---|
| Commit on the followers' disks alone | Needs a change inside Ratis, and checkpoints would hang next |
| Fall silent when the disk hangs | Also unseats an only voter, or each of three on one slow disk |
| Resign if another voter has a sound disk | Chosen. It is what a leader with a full disk already did. |

The watch has its own thread, since the voter's may be the one that hangs. It counts looks and not seconds, so that a paused process
does not wake to a hung disk. A probe every 1.5 s finds the fault on an idle voter too. The limit is 5 s: lower risks elections on a
disk that is only busy, and an election must fit in the other five. A batch sent as the disk hung was saved after under 7 s; without
the watch the client gave up after 30.

Ratis saves a new term while it holds the server's lock. A hung voter therefore refuses votes and new terms before Ratis sees them.

## Injecting the faults

A device-mapper target or FUSE needs privileges, and `LD_PRELOAD` needs a C compiler. A Java agent needs neither, and leaves the product
without switches. Its model of a failed sync is a hard link and a range of bytes, which a "remount" zeroes. It does not hang plain
writes or reads.

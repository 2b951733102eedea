# The audit log

## The problem

A bank must be able to say who looked up which account. A look-up must still take under 5 ms, and must
still work on a voter that has lost its quorum, since reads then go on, marked stale.

## Where the lines go

The replicated log was the obvious home: one order, and no disk to lose. It was ruled out without
building it, because a look-up would need a quorum. That left a file on each voter, and the question
of when to sync it. One thread appending 208-byte lines, in the second of two runs, on a machine with
a load near 190 on 32 cores:

| Before the reply | Median | 99th percentile |
|---|---|---|
| `write`; a sync follows within 0.2 s (kept) | 5 µs | 10 µs |
| `write` and `fsync` | 318 µs | 6.3 ms |

The first run gave 35 µs and 8.1 ms at the 99th percentile. The sync alone would use up the 5 ms, and
it shares the disk with the log's own syncs. The price of not waiting is that a power cut can lose
0.2 s of lines. A crash of the process loses none.

Whole look-ups over one TLS connection, in three runs of 5,000 at the same load, had medians of 0.88,
0.53 and 0.37 ms, and 99th percentiles of 10.7 (a cold JVM), 3.7 and 4.1 ms. A call that does nothing
but check its token had 0.29 and 4.0 ms, so the tail is the busy machine and not the log.

## What happens when it cannot be written

The node answers 503, and the client asks another voter. Serving unrecorded would let anyone who can
fill a disk read in secret. The first version still answered 404 for an unknown account, which is an
answer too. Manifests, tables and the audit log itself stay readable.

A CSV reply used to be written by its handler, so it would have left before its line. Handlers now
return a writer, which runs after the line is written.

## Two trails

Rotation bounds the disk, and so lets a flood erase history. Callers without a token therefore get a
small trail of their own. A holder of a token can still flood the main one, with over a million lines
under their own name. A hash chain was left out: whoever can edit the file can recompute it, unless its
head is kept elsewhere, and then the lines might as well be.

## Rounds

Writing a round's steps where they are applied would repeat them on every replay of the log, and miss
them on a voter that is restored from a checkpoint. Each of the hub's voters instead compares the
replicated state with the last step in its own trail, so the trail is its own bookmark.

The hub must hold no account id, and error details quote the request (`got ...`). So it records
numbers, token names and its own reasons, and never a path or a detail of a 400.

## Details that the manual leaves out

- **Paging.** A read of the log that shows only such reads is not recorded, so paging ends.
- **Numbers** begin at one that is taken from the clock. An empty disk, a restore, a copied folder, an overrule or a loss of data leaves a large gap, and damaged lines leave one too. A snapshot that is rolled back in place gives numbers again, until its site is overruled or reports lost data. An `after` that the voter has given to no reader gets 409, which shows such a rollback to the first collector that returns.
- **Files.** After a failed sync, a file may begin with the last lines of the one before.

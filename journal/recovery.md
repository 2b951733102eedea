# Recovery without an operator

Raft assumes that a disk keeps what it was told. A restored backup, a new disk and a flipped bit all
break that. `RecoveryTest` keeps the proof as its control: two voters acknowledge 100 entries, one goes
back to an older copy of its disk, the other stays down, and Ratis elects a leader that lacks all 100.

## Options

| Option | Verdict |
|---|---|
| Trust the disk after a clean shutdown | A backup of a cleanly stopped node carries the same mark. |
| Tie the id to the disk, and replace by a membership change | Catches an empty disk but not an old one, and needs a live quorum and an operator. |
| Abstain until a live leader has caught this voter up | My first plan, and unsafe; see below. |
| Ask the others at every start | Chosen. |

These were settled by argument, not by measurement.

A leader that speaks is not thereby live. Say A leads and is paused. B and C elect B and commit. C comes
back with a disk from A's term, and A wakes. C, "caught up" by A, now helps it commit over B's entries. So a
starting voter must learn the current term before it acknowledges anything, from enough voters to meet
every majority that it was in. Of three, that is both others. It is the recovery protocol of
Viewstamped Replication.

That protocol cannot restart a whole site, since nobody is left to trust. So hearing from *all* voters
also counts, whatever their state. Either way the voter gets a term, in which it treats its vote as spent,
and a floor, the best log that it heard of. It then elects nobody below the floor, itself included. A new
site is the case in which every log is empty, so there is no bootstrap step.

The price: with one of three down, restarting a second stops the site until the first is back or
replaced by an empty node. Plain Raft would go on. We chose the wait, because no voter can tell
that case from the one that loses data.

### Is the wait needed for an intact disk?

Yes. Say A leads and C is down, and B restarts. A cannot tell that from this: it was cut off, B and C elected C and
committed, C died, and B came back on a copy of its disk from A's term. What A and B hold is the same in both cases, and in
the second, going on loses acknowledged transfers. Only C knows.

So B needs a witness outside its disk. A counter in memory that outlives the process, such as a file in `/run`, would do
for a restart without a reboot. It would not help after a power cut, and it fails silently where a container's snapshot
includes it. Five voters remove the wait with no such assumption. What did change is the cost: the waiting voter now
passes reads to the one that is left. Later it turned out that the witness can be A, [if C died first](bugs/second-restart-stops-the-site.md#bonds).

## Things that I nearly got wrong

- **Three damaged disks look like a new site** once each has deleted its damage. So checking a disk changes
  nothing, a voter reports "damaged" to the others, and a majority of damaged or empty disks waits for
  an operator.
- **The leader's memory of a follower** outlives the follower's disk. The appender forgets it at the first
  failed call. My first test of this passed with that line removed, because the follower was wiped before
  its answer left. It now fails without the line, as the floor's test does without the floor.
- **A torn tail is not damage.** Counting it as damage would make every power cut wait for an operator;
  counting all damage as torn would silently shorten a lone voter's log. A bad entry is damage if it is in
  a finished segment, or if a good entry follows with no unwritten sector between. Rot in the very last
  entry still passes for a tear.
- **A machine that throws.** Ratis goes on to the next entry after a failed reply, which is silent
  divergence. We stop applying, restore the checkpoint and replay. An entry that always throws therefore
  stops the site, which is the lesser harm.

## Full disks

A failed write stops Ratis for good, so data is refused below a floor and all writes below an eighth of
it. If a write fails anyway, Ratis is restarted inside the process. Exiting would need something to start
the node again. A leader below the floor refused its whole bank's ingest, so it now steps down once
another voter says that it has room. It names no successor: Ratis's transfer skips the wait that the
[lease](serving.md#the-stale-mark-as-a-lease) relies on.

On a 60 MB file system, mostly filled by another file, with 1 MB entries:

| Voters | Floor | What happened | After the file was deleted |
|---|---|---|---|
| 1 | 16 MiB | 7 acknowledged, then refusals | Back at once, with all 7 |
| 1 | None | 22 acknowledged, then a real `ENOSPC` | Back in 3.7 s, with all 22 |
| 3 | None | 12 acknowledged, then a real `ENOSPC` | Back in 1.9 s, with all 12 |

## Other evidence

- The control could pass without proving anything, since a new leader that has applied nothing lacks every entry. It now
  waits for a commit, and demands that exactly the forgotten hundred are missing.
- `RandomFaultsTest` with `-Draft.faults=36` and seeds 2 and 3: 72 crashes, old disks, empty disks,
  partitions, failing machines and whole-site stops under load, with nothing lost or doubled. Its voters
  share one process, so a stop is not a power cut; torn tails are planted by other tests.
- A leader paused for 125 s denied leading at the first question after it woke, and had caught up 1.3 s later.

## Details that the manual leaves out

- **Files set aside.** A voter moves files that it gives up to `log/set-aside-*`, which you may delete. The exception is `log/set-aside-entry-N`, its last copy after `log/` was deleted: stop it, and make that folder `log/`.

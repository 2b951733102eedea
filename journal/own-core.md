# A Raft core without I/O, in the place of Ratis

Voters are to be added, removed and moved, and those are the riskiest changes that a log can get. So elections and recovery first had to run in a seeded simulation,
as a round's control does. Ratis's threads, timers and files cannot be passed in, so it could not take part.

## Options

| Option | Verdict |
|---|---|
| Our decisions as state machines, around a model of Ratis | The model would be a second Raft, written to match our beliefs about the first. Our bugs had been where those beliefs were wrong: the read index, the vote that ignores a live leader, [a vote that waits for a thread](errors.md). The reflection would have stayed too |
| Ratis under a deterministic scheduler | Needs its threads and clock rewritten by an agent, and again at each upgrade |
| **A core of our own** | Chosen. We had [already replaced](log.md) the transport, the appender, the read index, the segment reader and snapshots. What was left was the election, the commit rule and a file writer |

The first was settled by argument, and not built.

**I expected less code, and it is more.** The package grew from 5,635 lines to 7,205, of which 3,260 are the core. About 350 of the new lines are two new features,
[bonds](bugs/second-restart-stops-the-site.md) and the hand-over. In exchange 20 MB of jars are gone, and so is the reflection.

## The design

A `Voter` acts in turns, and never waits. It gets a clock, randomness, calls and four lanes for blocking work from a `Host`, and its disk from a `Storage`. A real voter's turn
is a lock that whichever thread has news takes, so there is no hop to an event loop. Its threads all start with it, so a host that is short of threads cannot break an election.

- **The files are Ratis's**, byte for byte, down to the folder's name. A migration would have been one more thing that can fail half way, and gained only a nicer name.
- **A vote is not saved, only its term.** Every start spends its term's vote anyway. I considered saving no term either, since the survey covers an old disk. But two plain
  crashes could then give a term a second leader, while the first one's entries still lay in a paused voter's socket.
- **Slow disks need no pace.** A candidate waits for each voter that answered its trial, and a voter does not stand while it saves. That replaces `ElectionPace`.
- **A follower stands after 850 to 1,275 ms.** Ratis looked at its clock once a timeout, so its first follower stood after about as long. A shorter wait would unseat more leaders that are only busy.
- **An old answer completes no majority.** A leader forgot what a wiped follower held only at its next heartbeat, and `RecoveryTest` saw it count that copy first. A follower that has been silent since
  the batch that would complete a majority was sent is now asked again.
- **A hand-over** takes no more entries, waits until all are answered and the heir has them, steps down, and only then tells the heir to stand. The old leader no longer claims to be
  unrivalled by then, so the [lease](serving.md#the-stale-mark-as-a-lease) needs no wait.

## Beside 0.4.0

Three voters in one JVM, with TLS, real syncs and a machine that does nothing. The two versions ran alternately, three times each, on six cores of a machine at a load of about 120.
So the tails and the bulk rate are mostly noise, and only the median and the CPU time show a difference.

| | 0.4.0 | Now |
|---|---|---|
| 2 KB entries, one at a time: median, ms | 2.3, 1.9, 2.1 | 1.3, 1.2, 1.4 |
| The same: p99, ms | 14, 9, 27 | 12, 17, 17 |
| The same: CPU of all three, ms an entry | 6.4, 6.0, 3.7 | 3.2, 3.0, 2.4 |
| 1 MiB entries, 16 at a time: MB/s | 86, 112, 52 | 111, 98, 81 |
| The same: CPU, ms a MiB | 20, 20, 19 | 10, 14, 14 |
| Longest gap between acknowledgments when a leader gets `SIGTERM`, on real processes, six times each | 0.97 to 2.68 s, and 3 batches refused | 0.09 to 0.21 s, and none |

## The simulation

`Storm` strikes 40 times, with a mix of 17 kinds of fault that each seed draws, and often just as a term rises or a voter is admitted. Then all is calm, and the site must
recover. `Promises` has the thirteen invariants. A run covers about 100 s, and takes 20 to 100 ms.

### What it found

| Bug | Whose | How often | Fix |
|---|---|---|---|
| **An overrule was void, and a returning disk then erased acknowledged entries.** The backup had been taken between a start of the whole site and its first entry, so it held a generation with no entry. The restore took that up as if a running voter had just drawn it. So the bank was not put in doubt either | 0.4.0 | 1 of 1,000 restores | A generation that only waiting voters hold is drawn anew |
| **A site stopped for good, and asked for nothing.** A voter was admitted with a floor, and the disk that had those entries was then rolled back. It elected nobody, and never asked again | 0.4.0 | 2 of 2,000 | A voter that has no leader and lacks its floor surveys, and starts over if no log reaches that |
| **Crashes alone could need an operator.** A report named entries that were not yet synced, they became a floor, and a crash took them back | 0.4.0 | 1 of 100, with two voters | A report waits for its sync |
| One dead connection held a follower back for a minute, while heartbeats passed on others | 0.4.0 | 5 of 400 | A batch that is unanswered for 5 s is followed by a probe. My first limit, 1.7 s, sent copies of batches that were only slow, so it now doubles each time |
| Voters that started at once could begin different generations, and then elect nobody. Drawing a generation anew, as in the first fix, made it likelier | Both | 1 of 3,000 | They take the longest log's, and a voter with no leader looks again until it has an entry past its floor |
| **A follower copied a checkpoint of another history.** Its leader had offered one, and had started on a disk from before a restore by the time that it asked | 0.4.0 | 1 of 700 restores | The request names the log's generation, and only a voter that serves it lends |
| A voter did no chores while its clock was negative, as Java allows it to be | The new core | Most | Each simulated process has its own origin of time |

Those marked 0.4.0 were found in the new core, whose rules for them were that release's. I did not run them against it. Each longer sweep has found something
rarer, so run thousands of seeds after any change to the core.

### Planted bugs

I planted 24, one at a time, and gave each up to 600 runs. With only the promises that a client can see, nine of the first 19 survived 500 runs: a broken bond or a second
vote loses nothing until a rare further fault. So five invariants now look at the cause.

| Caught by | Planted bugs |
|---|---|
| `ACKNOWLEDGED_SURVIVES`, `ONE_HISTORY` | A vote ignores the floor; a vote for a shorter log; a follower commits past the match |
| `UNRIVALLED_HAS_NO_SUCCESSOR` | A vote ignores the pledge; a start gives none; a lease runs from the answer |
| `A_BOND_IS_KEPT` | A bound voter follows the third, or calls it; a restart forgets its bond; a late surety counts; a bond ends before the answer |
| `ADMISSION_COVERS_THE_PAST` | A survey hears only a majority; a voter keeps its own term |
| Other invariants, or the core's own check | Two votes in a term; an answer before its sync; a read that is not confirmed; a truncated entry counts as durable; a follower accepts an older term |
| No random run, so each got a scene in `ElectionTest` or `SurveyTest` | A start with its vote unspent; a commit by counting an earlier term's copies; a voucher that is not whole; a surety's position ignored; a lost floor; a report of unsynced entries |

### What it does not cover

- Files. The simulated disk holds entries, so `DiskStorage`, `LogWriter` and the copy of a checkpoint are tested on real ones. So is `Requests`.
- Disks of releases before 0.4, which `SurveyTest` and `LineageTest` have.
- Clocks that run at different speeds.

[Changes of the voters](changing-voters.md) came later, and run in it too.

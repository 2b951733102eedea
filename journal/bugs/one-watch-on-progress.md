# A rank that got nowhere held its round, and the status passed (N2, N3, N5, D4, K17, O11)

Found by testers of networks and of the operator's tools, and by one who used only the manual.

| Trigger | What they saw | Cause |
|---|---|---|
| A computing node cannot call its leader, which can call it | "forming a team" for 1,400 s | Calls to the leader are repeated for ever, and nobody counted that |
| A worker is parted from one follower | 1,386 s for a round of 12 s | Every third call waited 60 s for that voter, and nothing was remembered |
| A computing follower's disk hangs | The round waited until it was mended | Only the log of sent messages was watched |
| A slow `textbook` round is cancelled | The next waited 462 s | A rank stopped at its next message, and a team of one sends none |
| Every round is refused for memory | `status --check` passed | No trouble looked at rounds |

Each limit watched one known way to hang, and a node that answered its leader was otherwise taken to be working.

## Fix

**One watch.** With each answer a seat says whether it has moved, waits for another rank or site, waits for a voter that it can reach, or
none of these. `Stillness` acts on that alone: a spare after 10 s; after 30 s a failing status, and a new team if there can be one; after
3 minutes a refusal. To have moved, its threads must have computed, or a message or an answer come.

**Routes are probed** while a call relies on them, since nothing else tells a slow call from a lost one. A call to a voter that fails two
probes, or says that its disk is bad, is left running and made again at the next. It is not failed: a worker's own pause would then fail all three.

**`Halt`** is a flag that follows a rank into its loops and background threads. An interrupt would close a voter's files.

**The status** has the trouble `round`: during a stall, after a refusal that came from the site's nodes and not from the rank's program, and
after two refused scheduled rounds. The second lasts until a publication, or until the site gains or regains a node.

**`Threads.Pool`** dropped a task if no thread could start, and so did a leader with an attempt, and a node with a rank. A tester of the core
saw a round hang after 3 s without threads. The task now waits, and the attempt or the seat fails and is tried again.

## What lost

- A thread's state: one that hangs in `fsync` is runnable. Its CPU time alone: one that polls uses as much as one that is starved.
- Blaming a rank that waits for a slow voter: at a large site every worker would be passed over in turn, one attempt each.
- Failing the status after any refusal. After an outage or a wrong k it would fail until the next round, and the runbook has operators wait for it to pass.
- Deleting the limit of 20 minutes a step. A loop that never ends looks like progress. A team of one has no such limit, as `textbook` may take hours.

## Cost

One probe a second from each computing node to its leader, and to each voter that it is reading from. A thread-local read for each task of a
parallel loop. A rank that is silent in one write for 10 s has a spare beside it. The voter that led holds a refusal in memory, so its restart clears the trouble.

## Tests

`StalledRoundsTest` on real processes, `StillnessTest`, `RoutesTest`, `HaltTest`, `ThreadsTest`, `LastRefusalTest` and `NightlyTest`. The fault test
has four more kinds, and fails a round that stands still for 45 s while every status passes. Its "usual round" now leaves out the
one that is judged: on a loaded machine, rounds of 21.7 (cold), 75.5 (hung) and 1.2 s had given the hung one a limit of 217 s.

# The fault test: hangs, workers and bad machines

[The first fault test](fault-test.md) had no workers, no running disk or clock ever misbehaved in it, and a round could hang for
four minutes without failing a run. This entry covers its extension. The product was not changed to suit it.

All runs on one machine shared 32 cores with other work. "Load" is the median load average during a run.

## Decisions

**A hang is 60 s with no news.** A limit on a round's whole length would either fail under a hail of faults or pass real hangs. So
the clock restarts whenever a fault begins or is undone. A round that waits for a paused worker still fails, if the pause is long enough.
A rank that was held in a real cluster for 75 s broke that rule and no other.

**Workers are struck at a stage, not at a time.** On 20,000 accounts most stages are shorter than one poll. The agent holds all of a site's
workers as they begin a stage, and the blow falls on one that is waiting there.

**Repeated work is read from the logs.** A manifest's `attempts` does not say which sites began again, and a status shows stages too seldom.
It is the only rule that needs more than replies.

**One-way stalls are in the agent.** A new verb for the link process would have been simpler, but is product code. Blocking a node's own
writes or reads would also have stopped its timeouts, so the agent holds the bytes inside the link process.

**The test cluster has a window.** Without one, a wrong clock has only keys to destroy. The checker's snapshot now has two ends that move both
ways, since a round under a wrong clock leaves transfers out and the next has them back.

**A refused round's bytes** are the link's count between the hub's two times. If its clock was wrong, the count covers only the time in which
the round was seen running, which can only be too little.

**Porters need 20 million accounts.** Runs marked *shrunk* used a build that is not committed. In it porters, the hub's patient elections and
early pairs begin at any size, and a chunk has 2 KiB. Its logs show 160 to 200 fetches from porters a run.

## What it found

| Seed | Commit | Run | Load | Faults | Published | Broken | The same seed after the fix |
|---|---|---|--:|--:|--:|---|---|
| 933632 | Just before 0c6fc73 | Three banks | | 35 | 7 | Nothing | |
| 159468 | 0c6fc73 | Four banks | 234 | 122 | 12 | Stale: 1 | Holds, on 55c8728 |
| 807534 | c5d742f | Workers everywhere, no outages | 117 | 70 | 22 | Nothing | |
| 855892 | 18f263c | Three banks, shrunk | 116 | 66 | 8 | Stale: 2 | Holds, on 9ded487 |
| 338018 | 9c92554 | Two banks, shrunk, voters and stalls | 158 | 36 | 9 | Stale: 3 | Holds, on a6723a6 |
| 500410 | 288e88d | Nine banks | 43 | 54 | 7 | Rounds survive: 4 | On a7fe1c9 that holds, but 5 |

A first run of 855892 was stopped after two minutes to free the machine, and not checked. A seed does not fix the timing, so a second run
that holds proves less than the fix's own test.

1. **Other banks served unmarked reads up to 11.7 s into a one-way stall.** The hub allowed a deaf bank 2 s more than a silent one, and its leader was paused
   in the seventh second. The load was 280, but the arithmetic left an election only 2 s on any machine. A stall now counts like a cut.
2. **A running round was refused 16.9 s into a stall.** The same 2 s made the limit 15 s with no slack. Then the hub leader's disk hung, and only its successor
   could log the refusal. The first part is mended, and the second is a [stated limit](../docs/guarantees.md#where-they-end).
3. **In a large round it took 17.3 and 18.9 s,** when the hub also lost its leader. A patient election takes 5.4 s, of which the successor counted 2, and it
   inherited nothing of a bank's deafness. Both are mended.
4. **After a lost hub, one election at a bank cost a round.** Only the voter that led just then learnt that the hub's term had gone back. An earlier leader, elected again,
   distrusted the new hub for 30 s. It would have done so months later too. A voter now forgets the terms that it knew when it comes to lead.
5. **A replayed rank sent other messages.** The hub's rank 0 was paused for 3.8 s, and its spare's hashes differed, so the hub began again. That is safe, but a brief pause should cost no
   attempt. **The cause is not known.** The solver sent the same bytes in ten repeats in one process, on that run's sparsifiers.

None of the five came from load. Each has a timeline in the recorded statuses that adds up from the product's own constants, or fell on a machine with cores to spare.

## Where the checker was wrong

- The hub now waits 3 s for a silent bank before it turns a round away, and the clients gave up after 3 s. So the rule on those replies had nothing to check. With 5 s it caught
  finding 4. The refusal itself had been excused, since the hub's loss had only just healed.
- With few sites and long faults, blows queue up at each site and become a steady hail: 122 faults left 12 published rounds. Runs without outages make up for that.
- It could not have found the hub's storm of elections at full size, which came from a thousand handshakes at once.

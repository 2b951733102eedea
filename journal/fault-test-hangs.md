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
early pairs begin at any size, and a chunk has 2 KiB. Its logs show 160 to 260 fetches from porters a run.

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
   attempt. The solver sent the same bytes in ten repeats in one process. The likely cause was that the hub passed on rosters in their order of
   arrival, and they are now sorted. It showed in one of 103 replays, so the seed's next run, which had no such fault, proves little.

None of the five came from load. Each has a timeline in the recorded statuses that adds up from the product's own constants, or fell on a machine with cores to spare.

## The last runs

Each was made once, two or three at a time. The table gives the checks that hold, and in bold those that do not.

| | 59073 | 324149 | 911396 | 500410 |
|---|--:|--:|--:|--:|
| Commit | ef48af7 | ef48af7 | ef48af7 | 0444734 |
| Run | Nine banks | Workers everywhere, no outages | Three banks, shrunk | Nine banks |
| Load | 171 | 160 | 174 | 120 |
| Faults | 145 | 110 | 90 | 54 |
| Transfers | 28.0 M | 2.6 M | 4.4 M | 15.7 M |
| Published | 13 | 38 | 11 | 15 |
| Ranks replayed | 20 | 25 | 16 | 20 |
| Saved | 112,375 | 52,942 | 87,283 | 63,064, **3** |
| Same key, same reply | 121,032 | 56,965 | 94,275 | 67,968 |
| One snapshot | 46,413 | 22,628 | 9,693 | 26,862 |
| Sparsifier | 39 | 114 | 33 | 45 |
| Quality | 13 | 38 | 11 | 15 |
| Stale, never partial | 102,787 | 57,546 | 32,220, **1** | 66,338 |
| Never stuck | 1,119 | 284 | 572, **10** | 587 |
| A failure stays in its site | 113 | 68 | 24 | 124 |
| Traffic | 57 | 147, **1** | 48 | 63 |
| Rounds survive | 181 | 152 | 64 | 160 |
| Recovery | 191 | 163 | 117 | 102 |

6. **Traffic.** The hub leader's clock jumped ahead during a round, whose manifest then stated 1,075,002 bytes against the link's 367,117. The count's age came from the date, so it
   reached back over earlier rounds.
7. **Never stuck.** In a large round a hub leader with a full disk gave way, and was elected again: it abstained for less time than its patient followers waited. The round stood still until the disk had room.
8. **Stale.** A refusal came after 15 s while all of the hub's disks failed, so nothing could log it. That is now a stated limit, and the rule has no exception for it.
9. **The hub never elected a leader again,** in a fifth run: seed 32686 on 0444734, with four banks. All three of its disks failed for 14 s. Each voter stood for election, and Ratis's election thread ended
   when it could not save the term. The disks were then sound, but the round was still running 22 minutes later, when the run was stopped. The status said only "waiting for a leader". Any site could do the same.

Findings 6 and 7 are mended by d3301ff, on which their seeds were not run again. Finding 9 was open when this was written. The three under Saved are the checker's fault, as follows.

## Where the checker was wrong

- A new hub accepted round 7 before the client had seen round 6 end. The checker then dated the request 2 s late, and missed in its cuts three batches that were acknowledged after it.
- The hub now waits 3 s for a silent bank before it turns a round away, and the clients gave up after 3 s. So the rule on those replies had nothing to check. With 5 s it caught
  finding 4. The refusal itself had been excused, since the hub's loss had only just healed.
- With few sites and long faults, blows queue up at each site and become a steady hail: 122 faults left 12 published rounds. Runs without outages make up for that.
- It could not have found the hub's storm of elections at full size, which came from a thousand handshakes at once.

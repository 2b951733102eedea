# A round has one ending, told the same everywhere (K14, K13, O13, N6, N7, and a repeated request)

**Found by** testers of saved data, of rounds, of the operator's tools and of the clients.

## A refusal that a restart undid (K14)

With full disks the hub's voters agreed on a refusal in memory and told it. Restarted, they published the round.

Each voter now keeps a `Diary`, rewritten three times a second, with the banks' silence and the refusal that it supports. Its vote
counts only if its next process would allow for it: the refusal is on the page, or the page has *lapsed*, which means that its silence
and its age add up to an outage. A process that starts on a lapsed page is unsure of the open round and withholds its consent, until a
majority that are sure reassure it. If there is no such majority, the round is refused.

| Option | Verdict |
|---|---|
| Tell a refusal only once it is on disk | A hub with dead disks would say "running" for as long as they are dead |
| Refuse the round after every restart of a majority | A restart of three seconds would cost a round |
| **A page that lapses** | Chosen. A dead disk and a dead process look alike afterwards, so one of them must pay. |

**Cost.** A round is refused if most of the hub's voters are down for 13 s. It used to go on. This reads the wall clock across a
restart; a clock that has gone back counts as a lapse. **Test:** `JurorTest`.

## A late refusal (K13)

A restart forgot how long a bank had been silent. The same page now hands the outages to the next process. A refusal can still be
late while the hub has no leader.

It was also late while a paused bank's kernel went on delivering its upload. Those bytes look like a slow bank's, whose round must go on. They used to restart
the count of 13 s, and now excuse missing signals only until 4 s after the last of them. That left a kernel that holds over 10 s of data, and a smaller buffer would slow every upload.
No passive test tells the two banks apart, so the gateway now closes a session that has carried only data for 8 s. That discards what the kernel holds, and a live bank calls again on an empty link.
On real processes, with a relay of 25 KB/s, the refusal came 27.1 s after the pause, and now comes after 13.3 s. Without the pause the round is published.
To stop reading in place of closing would waste no bytes, but the receiver's own buffer would take seconds to fill, and the control lane's timeouts have doubled by then. I did not try it.

**Cost.** A live bank whose signals are starved for 8 s shakes hands again, and resends what was on its way. The longest gap measured on [a full link](../full-links.md) was 4.5 s.
**Tests:** `JurorTest.aQuickRestartCostsNoRoundAndForgetsNoOutage`, `StarvedHeartbeatsTest`, `StarvedLaneTest`.

## Published, and then refused (O13)

A lost hub called every round that it had forgotten refused. It now waits a moment for all banks. If one serves the round it is
published, if none does it is refused, and while some bank is silent the hub answers 404 and says that it has no record.
At first that 404 stayed for good. The fault test, with seed 7 and a hub lost while a bank was stalled, called that a round which never
ended. The hub now logs the ending when the last bank is heard.
**Tests:** `RestoredDataTest`, `RestoredSitesTest`.

## A voter that is behind (N6, N7)

A voter that was parted from its leader answered from its old state, and both relays and commands took the first answer. Such a reply
now has the header `Crosscut-Behind`. Commands and relays believe it only if no other voter does better, and a relay never passes on
an older clustering than its node has served, which it saves within 0.1 s. A round that such a voter does not know is passed on, not
denied. I first meant the parted voter to relay every read, but a site without a quorum would then wait seconds for dead peers.
**Test:** `ReadsTest.aRestartedVoterPassesOnNoOlderClusteringThanItHasServed`.

## A request that is sent twice

`round` repeated its POST when a reply was lost, and so opened two rounds, or called its own round refused. The request now takes an
`Idempotency-Key`, which the log keeps with the round. **Test:** `RestoredSitesTest`.

## A voter that was cut off said "running" for 30 s

A tester of clients' records saw it, 11 to 14 s after the others had published. The voter took 30 s without a leader as its sign of being cut off. After 6 s it now asks the
others, and answers 503 if no majority replies. A shorter wait alone would also have hit voters that are about to agree on a refusal. `round` now waits a minute
for an answer, so that it outlasts as long an outage as before. **Test:** `ReadsTest`.

## A request met a refusal that was not yet logged

`FaultRunTest` asked for a round 0.2 s after the hub had a new leader, while a bank was cut off. It was told that the last refusal was not logged, and not the true cause.
A request now waits for that entry, within the 3 s that it waits for banks. No test aims at that moment.

## Not fixed: reads after a power cut (K20)

A voter could serve its own last clustering at once, marked stale. But it cannot tell an old disk from its own, and would then serve
an older `latest` than it has before. Only the other voters can tell it, and once they are up, what remains is the replay of the log.
A snapshot from before the last publication, rolled back, has the same bytes as a disk that lost power at that moment, so a voter that answers on the second answers
on the first. That breaks the rule that a node on an old disk catches up before it answers. The wait for the replay could be cut, if voters saved what they serve and
compared that first. That was not built. So reads still get 503 until then. `ReadsTest` has it as a known bug.

# Steering a round through failures

## The problem

Ten sites, each with a leader that can die at any moment, must agree on one cut for each bank,
one result and one moment of publication. The failure to fear is a clustering of a graph that
never existed: half of one try at the round and half of another. Links take up to 250 ms a round
trip, so every phase also shows in the round's time.

## Options

| Design | One-way trips outside the computation | What a failure needs |
|---|--:|---|
| Commands and acknowledgments, with a phase that collects the cuts first | 6 | A retry rule and a recovery path for each message, at both ends |
| An attempt number for each bank, voiding what depends on it | 4 | A record of who used what. Every bank depends on every other through resistance classes, so one new attempt voids nearly everything anyway |
| **One attempt number for the round, and each side repeats its whole state** | 4 | Nothing new: the next heartbeat says it again |

The first two were compared on paper only; the trips are counted, not measured.

The hub repeats what it wants and each bank what it has. Neither message describes a change, so a
lost, repeated or late one needs no code of its own, and a new leader starts from the log alone.

Collecting the cuts first turned out to be needless. A bank's first marker for a round *is* its
cut, whichever leader logs it, so a round's number already determines all nine cuts and a digest
of them would add nothing to a message's stamp. Banks start on hearing of the round, a round trip
sooner. The hub still compares the position stamped on each upload with the one that the bank
reports before it commits.

One attempt number seems wasteful, since one dead worker restarts all ten sites. It is not,
because a site keeps each stage's result under a digest of its inputs, and a gateway sends only
the hash of a message that the receiver already holds. Safety rests on the stamp alone, and the
reuse is an optimization that cannot be wrong.

At full size that proved wrong, and [a site now begins again alone](failure-in-its-site.md).

## What the simulation found

The deciders are pure, so 4,000 seeded schedules of two simulated minutes take seconds. The first
run found two faults that had survived reading the code:

1. **A deposed bank leader could discard committed labels.** Its view of the log was from before
   the labels were prepared. It heard that the round was over, proposed closing it, and the log
   took the entry, since followers forward appends. The hub had a clustering that the bank could
   never serve. The check that nothing displaces committed labels was in the decider, where it
   saw a stale state; it is now in the state machine too. The lesson is general: a decider's
   check is advice, and only the guard on the event is a rule.
2. **A new hub leader under-counted a round's bytes** if it took over just before the old
   leader's commit landed, because it read the logged counts once. It now merges them at every
   step.

After both fixes, 40,000 schedules passed.

## Time limits

Stale within 10 s and refused within 15 s leave little room. Six seconds of silence mark a site
unreachable, which leaves a heartbeat and a relay to the followers. Thirteen end a round: an
election takes up to three, and a cut link of several seconds should only pause it. A new leader
counts every site as unreachable until it has heard it. Otherwise an election in the middle of an
outage would restart the six seconds. The price is a stale mark at that site for about a second
after each election. At first a new bank leader also told the hub of the peers that it had not yet
heard, and one election made the hub refuse rounds over seven healthy banks. It now tells only of
a full six seconds' silence.

A fault run (seed 449740, three banks) then refused a running round only after 17.4 s. Every other site had changed its
leader meanwhile, and each new leader began its 13 s again. A leader now tells its voters how long each site has been
silent. Its successor adds the time between them, but only up to 2 s: after a long gap it would otherwise give up on
every site before it could hear one. That seed then passed once, on f5486ae, but a seed does not fix the timing:
`TakeoverTest` is the evidence.

## One round trip less

After the last sums there were five one-way trips: sums up, outcome down, "stored" up, commit down, "served" up.
A bank's labels do not depend on the outcome, so it now stores them and says so right behind its sums. That leaves three.
On a tiny graph, with three banks of three voters and slow links, 37f1f7a and 0b2363a ran alternately. The last nine of eleven rounds
took a median of 1.64 s before (1.60 to 2.16) and 1.40 s after (1.34 to 1.57). In the last of them the farthest bank began 144 ms after
the request, and the round ended 386 ms after that bank's sums. The trips account for 125 and 375 ms, so little else is left to remove.
One other wait went: a leader whose news came during a call to a follower had waited for its next tick of 100 ms.

The outcome still goes as the computation's last message, and the commit names it by its hash. I had meant to put
it inside the commit. But the hub repeats that until it is answered, it is text, and it would leave only after the
hub's own storing and log entry. This way a bank stores the outcome while the hub does the same. A bank that missed it
asks for it in pieces, which happened once in 32 rounds under 120 leader kills.

The old order had hidden a guarantee: a bank that held the outcome knew that its own messages had arrived. Now a leader
can die prepared, with its sums unsent, and the hub would wait for them for good. So a new leader reports that state as
orphaned, and the hub tries again unless it is ready to commit. Without that rule the simulation hangs on seed 10.

## What is left on the links

A scratch build logged every message, event and stage with its time. In a later round on the stand-in, 768 ms passed
from the labels' leaving to the end. Four trips were 500 of them, refining and summing about 180, and the three log
entries, two stored files and all reactions together about 70. Nothing waited for a tick, a window or a heartbeat.
**No trip was removed.**

| Trip | Why it stays |
|---|---|
| Classes, and label changes | Each adds 40 ms and not 125, and work already runs beside it. The sums cannot be exact without the changes. |
| The commit | A bank would serve what the hub may yet refuse. |
| "Served" | Banks would have to hold reads from their sums until the verdict, about 300 ms a round. Subtracting the trip from the manifest would change the measure and not the time. |

A first round did lose time in the control plane, where each event's JSON mapping and each lambda is met for the first
time, at one site after another. On 300,000 accounts, the far banks began to build after 305 ms, against 166 in the next
round. From the hub's result to the end took 472 ms, against 287. So a voter now steers a made-up round as it starts
(4c48281), and the hub's new leader logs one event that is ignored, as its first entry took 60 ms.

**The gain is not established.** One trace with the made-up round, and without that event, had 348 ms from the result to
the end, and the far banks still began after 260 to 317. The machine was heavily loaded in all these traces, and the two
builds were not timed alternately.

## Counting bytes across deaths

A gateway that dies takes its counters with it, yet retries count against the bound. Both ends of
a link count it, and the hub takes the larger figure, so one survivor is enough. The hub logs the
counts with each new attempt in case the survivor dies later.

Only leaders' gateways were counted at first, on the guess that standbys are silent. The fault test
showed otherwise: a restarted voter shakes hands with all 27 other voters, about 110 KB, and one
small round was published at 2,405,495 bytes against a bound of 2,354,918 while its manifest said
1,594,000. Standbys now add their counts to each answer that they give their leader.

That was still not exact. A later run published a round 0.9% over its bound, which the nodes had counted
3.0% low, and other rounds were up to 8.7% low. Bytes between two nodes that both die are never told, and
restarts go on after the commit. Rather than chase each, the hub now adds a fifth to its count before it
compares. An undisturbed round uses under 60% of the bound on every test graph, so this refuses only
rounds that have already been tried several times.

### Session by session

That margin was a guess, and cost a fifth of the bound at any size. Reading the code gave four causes of error:

| Cause | Error | Now |
|---|---|---|
| The larger of two sites' sums misses bytes when nodes die at both ends, even a minute apart | Under | The larger count is taken for each session. |
| A standby told each byte once, to a leader that could die with it | Under | Counts are running totals, and voters pass on all that they know. |
| A leader counted from when it heard of the round, or was elected | Under | A meter remembers when the last 30 s of bytes passed, and the hub tells a round's age. |
| What a standby had not told was charged to whichever round came next | Over | The same |

Logging bytes before sending them would also cover the loss of both ends at once. It would put a log entry before each
of a round's five bursts of messages, or else reserve ahead and overcount at each death, so I did not build it. I also
dropped a plan to count from the last idle heartbeat: the first round of a new cluster would have paid for its start.

The simulation now keeps its own record of messages, and demands that a manifest count them all. It failed 5 of 4,000
schedules at first. In those that I read, a leader that was cut off from its own site had sent to one that then died,
which is the loss of both ends again. The invariant excepts that case, and no other.

With 120 leaders killed (seed 105), 29 of 32 manifests were from 0 to 6.3% over the link's count, most by 0.2%. Three were
under, by 0.4, 2.1 and 3.8%. In each a voter was restarting as the round ended, so its handshakes came after the last
reports, and no count can have those. But such a voter is known to be down at the commit, so the hub now keeps room for each.
Later runs had up to 7.6% under, from the same cause; that was 17 KiB a bank, against at least 48 kept. A bank now also
reports such bytes at once while the round is being published.

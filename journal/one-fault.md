# What one fault may cost

**Problem.** A kill, a pause, a machine at a quarter of its speed or a slow disk may cost a full-size round 60 s, at a bank or at the hub. In 0.6 a killed follower of the hub cost 218 s.
A killed leader of the hub took its rank with it, so its team began again with five ranks on four machines. A slow range was relieved after 40 s of the other's idling, which at a quarter of the speed takes 80 s. A slow speaker or hub rank was relieved only if it stopped for 60 ms at a time.

**The bound is not met.** No round was refused and every cut was exact, but [at full size](#at-full-size) a lost hub voter cost about 100 s and a lost range 60 or more. Some causes were mended afterwards.

Unless stated, figures are arithmetic on [the round of 141 s](where-the-time-goes.md), in which a hub rank used 190 CPU s and a range 200.

## The measure

`bench faults` runs two divided banks and a hub of five under a feed, each node on cores of its own if there are enough. Clean rounds take turns with rounds in which one node fails at a random moment, and stays so.
A slow node is stopped for 30 ms in every 40, too briefly to count as absent. A slow disk takes 0.1 s more for each sync. Each round's cuts must hold exactly what was acknowledged.
Pseudonyms and cuts differ between rounds, so clusters are compared with the planted ones, and may lose 0.03 of the clean round's Rand index.

It ran 35 faults at 300,000 and 1.2 million accounts, on eight crowded cores, so nothing was pinned. Clean rounds took 4 to 46 s and varied twofold, and at least one fault came after its round. So it found stalls, and gives no costs.
None was refused, and no Rand index fell by more than 0.001. The slowest acknowledgment took 0.9 s after a leader's death and 1.8 s after its pause, which had been 6 s.

## The hub

| Option | A clean round | A fault | Verdict |
|---|---|---|---|
| Two ranks a machine | [18% more CPU and 55% more bytes](hub-under-uploads.md#more-machines) | 25 s | Not built. Every night would pay for a rare one. |
| Four ranks and a spare | A quarter more time at the hub | The work so far, at most 48 s | Not built, likewise |
| Checkpoints of the merged rows | 4 GB a rank to another machine, or 160 CPU s | The work since | Not built. That is about what a replay costs. |
| **Deal the work out anew over the four survivors** | Nothing | All work so far on 16 cores, and a quarter of the rest: 15 s at first, and 55 at the merge's end | Until the merge ends, from 100 million known accounts on |
| **Replay the rank beside a survivor's own** | Nothing | One rank's CPU on four cores, 48 s, whenever it happens | Afterwards |

Labels depend on the number of ranks, so a smaller team after they have left would send every bank back to its cut. A replay needs two ranks in one heap, which by the estimate is 10.7 of 11.3 GB, and leaves their rows little cache.
Such a node is therefore never judged slow: the alarm would move its own rank to a third machine, and so on.

**A new leader now adopts a team that lacks a rank**, and replays that one. Nothing new was needed for safety. The replay sends and reads all that the lost seat did, and the hashes of the team's streams must still cancel.

**A lost porter's pages came back one round trip at a time.** A rank fetches four bodies at once, and a quarter of its 6,000 were at that porter: about 100 s at 250 ms. I found that by reading, and it may be half of the 218 s.
The gateway now asks for the porter's next bodies too, eight for each that was needed before, up to 256. So one damaged body still brings no other.
Those pages do cross the links again, a quarter of the upload after a new deal and a twentieth for a replay. A second copy of every page would cost each clean round 260 CPU s.

## Banks

When a range leaves, the rest are a new *cohort*, with wires of its own, so that nothing of the broken step can be misread. They keep their districts, and take the lost ones in turn.
Some may have passed the step's last exchange and others not. Then all have done its work, so they first compare their counts of steps, and those behind skip ahead.

| Who does a lost range's work | Lost at second t of the rates | Verdict |
|---|---|---|
| **The other ranges** | t + 25 s with one other, I thought. It was t + 45. | Chosen |
| The other range and the leader, which reads the ledger | t + 25 s for the reading, and 25 for flows on the same cores | No gain. In a later step it would also lack the rates and the names. |
| The same, if the leader prepared districts too | t + 25 s | Not built, and the next thing to try. It could copy them as workers do, which would also serve it once it no longer leads. |

The leader's idle cores are of no use while it has no districts.

A team that a new leader has adopted may lose a range too, once that leader has all that the ranges had sent. In the other order the bank still begins again.

## A slow machine

| Sign | Verdict |
|---|---|
| The others wait for it | So they do for a rank with more work, for rank 0's own stages, and for a range that reads the ledger. A speaker has no others. Kept for ranges, at 40 s. |
| Gaps between a watchdog's ticks | Misses other processes, a quota and the disk. It also took a starting engine for stopped. Removed from the engine, and kept for the node. |
| **CPU time that it got, as a share of what its runnable threads wanted** | Chosen. To Java a thread is runnable while it waits for a core or a page, and while it is stopped. |

A seat crawls when its share has been under 0.4 of its peers' median for 8 s of work. One range alone runs at about 0.6 of the pair's speed and must first repeat its step, so a milder slowness is cheaper to wait for.
What all machines suffer cancels, and compiling counts as work. The node's own CPU time counts as the engine's, or the hub's leader would crawl under the uploads.
A processor that is simply slower gets all the time that it wants, and is not found.

In a first round at full size, sound engines got 0.5 to 1.0 of what they wanted in each long stage, and two clean rounds raised no false alarm. One range fell to 0.4 in the close, which cost 11 s where a takeover would have cost about 40. So a crawl in the last stages is waited for.
A leader that crawls gives way once another node has its seat's work, since all messages and batches pass through it. On real processes that has run only at a bank, with an alarm five times as quick, since small rounds end too soon.

## At full size

One round each on 32 machines, at 39b0f6ee. A clean one took 148 s, but hosts withheld up to 40% from some machines, so each cost is rough.

| Fault | Cost | Why | Changed since |
|---|---|---|---|
| A hub follower is killed in the solve | 100 s | The replay took 70 s, of which it idled 30 for lost pages, with 64 asked ahead. Its node then read 60 GB of rows back from disk. | 256 are asked ahead. The heap shrinks after the merge if the rows would not fit beside it. |
| The hub's leader is killed as the uploads begin | 100 s | Three elections. One machine still had the large heap of the round before, and read its rows from disk. The other three held a quarter each, and read under 1 GB. | The same, and [the call that rang](#three-stalls-that-were-no-slowness) |
| A hub follower is at a quarter of its speed from 10 s | 100 s | It was found only at 84 s, probably since an idle rank wants nothing. The new team took 53 s to fetch all pages again, and rows were read from disk as above. | Only the heap. A probe of idle machines would find it while a new deal is free. |
| The hub's leader is killed in the solve, at a122d068, which has those changes | 115 s | The election took 6 s and the replay 65. Two ranks on one machine still read their rows from disk, so the rest took 70 s and not 20. | Nothing |
| A range is killed at 35 s, and at another bank one is at a quarter of its speed from 10 s | About 60 s to the last sample | Found at once, and in 11 s. The survivor then had 394 CPU s to do on four cores before its sample passed. | Nothing |
| A bank's leader is paused | Hidden by those | Acknowledgments resumed in 1.3 s | |
| A bank's leader has a disk of 10 MiB/s and 100 operations a second | Hidden, but its ranges began 18 s late | It was found crawling after about 30 s, but led until 145 s. **Acknowledgments paused for 5.8 s.** | It gives way when found. Until then acknowledgments are still slow. |

## Three stalls that were no slowness

**Banks hung up on the hub's new leader as it answered.** A call rings at each follower, and its silence was counted from the old leader's death. A large round's hub elects after 5 s, which is just when a silent session is closed.
That looked like a refusal, and so cost 2.5 s more. New leaders then gave way in turn, since they could not hear a bank that others heard, and one round came within a second of being refused.

**A connection that goes silent on a route that works** held a round until it was refused. A rank's calls to its leader had no limit, and only the route was probed. It had been reported as a parting of a bank's leader from a follower.
But the reporter's relays are bypassed once voters greet each other, so they can have held only connections that were already open. I could not make it fail again in 24 rounds, so this cause is inferred.
A try is now abandoned after 10 s, the next after 20, and so on.

**A paused leader held our own client's batches** until it woke, or for their whole 30 s. The bank had another leader after a second. A client that has waited half a second now asks for a sign of life, and moves on if none comes in a second and another voter leads.

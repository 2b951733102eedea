# Refusing a round without a log

## The problem

A refusal was an entry in the hub's log. In seed 911396 all the hub's disks failed during an outage, and the round still showed as running after 19 s. Seed 32686 did the same. A hung disk at the leader alone was enough:
5 s to notice and an election came on top of the outage's 13.

| Option | Verdict |
|---|---|
| State it as a limit | What there was. An operator whose hub has failing disks most needs to hear that the round is over. |
| Show "refused" whenever a round is overdue | Unsafe: its publication may lie uncommitted on one disk, and be committed later. |
| Let the banks record it | Only a leader speaks to them, and there may be none. |
| **The voters agree in memory** | Chosen |

Each voter supports at most one ending of a round. A leader proposes to publish only with a majority's consent, which costs one call inside the site. A majority for a refusal therefore rules out publication, and may be told at once.
Whoever next leads logs it. The voters are asked only if the log has not taken the refusal in 0.4 s, so an ordinary one is as before.

With no leader nobody listens to the banks. The voters then go on from the last silence that they were told, and refuse at 13.5 s. They first ask each other whether a majority finds so, or one voter that was cut off from its site
could end a healthy round. This does refuse a round that a hub without a quorum for 14 s used to outlast.

## What it cannot do

Memory is lost in a restart. A voter that restarts never supports a refusal of the round that was open, since it may have consented. The reverse cannot be had: if most voters restart before any disk works, the refusal is forgotten.
Treating every restart as a refusal would close that, and cost a round for each power cut at the hub. The clustering that may then be published is a right one.
Restarts also forget the silence. In seed 662524 two refusals came after 20 s or not before the outage ended: once all voters were killed during it, and once three leaders in 14 s.

A hub that has a leader again after 7 to 13 s counts only 6.5 of them at first, since every bank may have been electing too. Once one bank is heard, the others get 2 s and then the whole time counts. If none is heard, the refusal can still be late.

## A deaf bank that still sends

Run again, seed 911396 found another late refusal, at 16.5 s. Data from a bank excuses its missing heartbeats, and it also excused the bank's own report that it heard nothing from the hub. At full size a whole upload could have
passed first. The report now counts by itself. A peer's report of silence is still excused while the bank uploads, since a shared line that is full can starve the heartbeats between banks too.

## A voter that says "running" for good

To see the hung leader's test fail, I took the verdict out, and expected a refusal some 8 s late. None came in two minutes. The hub had moved on, but the client kept asking the old leader, which could apply nothing more.
A publication went unheard in the same way. A voter that knows itself behind now passes the question on, and so does one that has heard no leader for 30 s.

## Saying why

In such spells the status said only "waiting for a leader". A voter without one now asks the others twice a second what holds each back: its disk, its survey, a log that lacks entries, or another leader. The refusal gives the same words.

## Deadlocks

A round in which every site waited was refused after 20 minutes, because "waits" meant that some thread of some rank did, perhaps beside others that computed. A seat now also says whether any of its threads is running, a message is
unsent or a call to a voter is open. A site is starved only if no seat has such work and no data has come for 10 s, and 30 s of that at all sites refuse the round. I first had all sites begin afresh once instead; the simulation
objected that sites which had not failed computed twice, and no known fault needs it.

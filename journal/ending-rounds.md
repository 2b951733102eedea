# Ending every round, within its bound

## Bytes of a round that is refused

After 21 deaths of leaders, a refused round had sent 5.67 MB against a bound of 4.98. The guard took n to be the accounts that the banks know, which counts a payee at
every bank that pays it. It also looked only at bytes already sent.

| Option | Why not |
|---|---|
| Count vertices, and change nothing else | On a fast link a whole upload passes between two looks. |
| Refuse a retry if the costliest attempt so far would not fit again | Early failures are cheap, so the first attempt that gets far still overshoots. A safe estimate would refuse rounds that fit. |
| Give each site a fixed share of the bound | Banks differ too much, and a share that is too small stalls for good. |
| **Sites say what they have queued. The hub grants that, plus an equal part of the rest, or refuses** | |

It cannot stall, since either every queue fits or the round ends. An ordinary round uses about a quarter of the bound, so its sites rarely wait; one that does waits a round trip.
The number of vertices travels with the count of bytes, so it outlives the leader that learned it.

The simulation now holds every round to the bound, by its own record. It failed in 6 of 30,000 schedules while the model let the hub merge before the row counts had come, which the real hub
cannot. That left a gap, [since closed](bugs/bytes-lost-with-both-ends.md#the-bound-was-that-of-all-known-accounts): until the banks had counted, the bound was the generous one.

After the commit nothing can be refused, and I had thought that elections then could only be given room. But the hub need not answer. A new leader with no room left admits no bank,
waits 9 s, by when every bank serves the clustering or has marked its reads stale, and ends the round.

## A hub that lost its data

Banks ignore directives older than the newest they have heard, and round numbers that they have passed, so a new hub's rounds hung. Reports now carry both numbers, and a hub that
finds itself behind logs a jump past them. A deposed leader is always behind, so the event names the version that it was made from and is otherwise ignored.

A lasting identity for each hub, with banks forgetting an old one, was the other way. It would reuse round numbers, which name clusterings and key the pseudonyms.

I first let a restored hub finish a round that it held as committed. Restoring from 200 random moments showed it appending a later round's bytes to the old manifest. It now ends that round with no figures.
The hub does not fetch the last clustering back from the banks: they serve it, and the next round replaces it.

## A bank restored from a backup

Comparing the new cut's position with the last one misses a bank that has since taken in enough transfers to pass it. Asking whether the bank still has the last clustering
gives a false alarm for a backup made during the round. The exact question is whether its log holds the last published round's marker, and the bank can answer that itself.

The answer is logged, because joining the next round would erase the evidence. The bank's operator accepts the loss, and not the hub's: only the bank knows what it has loaded again, and the nightly schedule
then resumes by itself.

## Silence

| Fault | Cause | Now |
|---|---|---|
| A stall in one direction was marked after 10.9 s | The deaf end closes the session after 5 s, and only then did the other end begin its 6 s. | Each signal says for how long its sender has heard nothing. Once that passes 2 s it counts as silence. At first only the excess did, which marked at 8 s; the fault test then added an election, and found 11.7 s, and a refusal after 16.9 s. |
| A round was refused 2 s after a heal, just after an election | Not reproduced with real processes. By reading, a new leader inherits the silence and can give up before any site has connected; and a request gets 503 while it has yet to hear them. | A new leader listens for 2 s first, and a request waits up to 3 s. |
| A bank that was cut off showed a refused round as running | It cannot hear of the refusal. | It shows a stage only while it hears the hub. |

## Hangs while every site answers

I listed each thing that the hub waits for, and found four with no limit: a bank's logging of its cut, and of its labels; its storing of the outcome; and sites that wait for each other.
The first three now end after 30 s.

For the last, a limit on the round's length would be simplest, but the textbook method may compute for hours. So a round is refused only if every unfinished site has a rank waiting for a message, and no data has moved for 20 minutes.
That is long because one rank may wait while another computes, and a team allows a step that much.

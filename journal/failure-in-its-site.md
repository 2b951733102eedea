# Keeping a failure inside its site

## The problem

One attempt number covered the whole round ([round-control.md](round-control.md)), so any death restarted ten sites. I had
argued there that this is cheap, because finished stages are reused. At 400 million accounts on 569 machines it was not: each new
attempt cost all nine banks 55 to 60 s of alignment and their unfinished samples, and two rounds of nine minutes published nothing.

The gateway had the same shape. A message belonged to an attempt, could be taken once, by rank 0, and lay in the leader's
heap: 0.85 GB at a bank, and at the hub only as much as a window of go-aheads let through.

## Options

All were compared on paper, and the last was built.

| Design | Others repeat work | What decided it |
|---|---|---|
| One attempt for all, with more reuse | Always: whatever stage they are in | The case that failed |
| Each site restarts by itself, whenever a message that it used changes | Least | A change spreads one hop at a time, and each hop is a whole computation. Meanwhile the hub solves on uploads that are doomed, and may refuse the round for sums that do not fit. |
| The same, but a site that restarts takes back what it sent | Little | It does not end: A's new classes restart B, B takes back its alignment, which A has used, and so on. |
| A rerun must send identical messages, or all restart | Whenever any message differs | A bank whose upload alone differs would restart eight banks that never saw it. |
| **A site restarts alone. If a message that someone used changes, the reader restarts too; alone if nobody has read from it, otherwise with everyone** | Only if their inputs really changed, or are about to | |

The hub logs every restart, even one that concerns a single bank. That costs a round trip, about 0.3 s. I first meant banks to
restart on their own. But a bank that has stored its labels may not discard them while the hub might commit, so the hub had to
be asked in that case anyway. With one log there is also one count of attempts, and attempts are small numbers that order themselves.

## What makes it safe

A receiver keeps each topic's hash with the newest attempt that has sent it. A site reports, for each sender, the newest attempt that has
sent *everything* it took. The hub publishes only if those are the attempts it is about to publish.

I had planned to compare a digest of what each site sent with a digest of what each consumed. That fails on any message that is sent and
not read, and on the outcome, which is still travelling at the commit. Hashes are compared where both are at hand, at the receiver, and a report
grows by nine small numbers.

Three rules came from thinking about what a reader sees while a rerun catches up:

- The lost attempt's messages stay good, so the hub can merge and solve while a bank repeats its work.
- Once the rerun sends anything new or different, the unconfirmed rest is withheld. Otherwise an upload of 900 changed parts would restart
  the hub up to 900 times.
- A refusal is not believed from a site that has read messages while any site is on an attempt of its own. It may be the mixture that failed
  the check. All start afresh, and a true refusal recurs. I considered making readers wait instead until a rerun has confirmed all that they
  took, but that can deadlock: a new leader can hold a later message and lack an earlier one.

Nothing rests on the ranks being deterministic, except speed. A rerun that omits a message is caught after 10 s, and all start afresh.

## The gateway

Bodies go to a file that is unlinked as it is made, and never synced. The sender hashes every body, so a receiver hashes none. Chunks are numbered
as they leave and not as they are queued, which lets a message of up to 64 KiB overtake an upload with no second stream.

850 parts of 1 MB over loopback took 4.6 to 4.7 CPU-seconds for both ends together, with hashing, TLS and both files; the first pass of a JVM took 12.6.
That is 5.5 ms a megabyte, or 0.14 cores for a full link.

A new leader is sent nothing until it says that it computes the round, and lists what it holds. Before, by my reading, a bank sent the dead attempt's upload to the hub's
new leader at once, and then the new attempt's: three uploads for one death. Now it is two, and less with [porters](porters.md).

## What the simulation found

Banks in it now swap classes, and in half of the schedules a restart may change a site's messages. It checks that nothing mixes, against its own record
of what each attempt sent and took; that no refusal comes from a mixture; and that with unchanged messages no site computes more often than it failed.
The first 4,000 schedules gave seven failures:

| Schedules | Cause |
|--:|---|
| 4 | The 10 s wait for a confirmation ran while a link was down, and restarted everyone. It now counts only while all are reachable. |
| 1 | An old fault. The hub did not wait for a bank that reported no attempt at all, taking it for one with a new disk, and a deposed leader can report just that. It now waits a fixed 30 s for any bank. |
| 2 | The model's own: a deposed leader resent an earlier round. |

30,000 schedules pass. With real processes, the fault test's check that other sites repeat no work held in all 11 rounds under 24 deaths of leaders (three banks, seed 699740).

## What is not contained

If a team shrinks, its messages change, and whoever used them must start again. Teams therefore keep their size where they can. A bank's leader that dies after
storing its labels has the bank compute again, although its sums have usually arrived: its successor cannot know what it had taken.

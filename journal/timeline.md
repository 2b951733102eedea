# The timeline

## The problem

At full size the hub said "sparsify" for 513 of 606 seconds, and named no bank. [The first table](where-the-time-goes.md) took
a sampler on each of 32 machines and a script over all their logs, which no consortium can collect: each log stays at its bank.
A tool inside the product must not cost what it measures. Its bytes count against the bound, of which a small graph has
128 KiB a bank however long it waits.

## How a bank's figures reach the hub

These were compared on paper, and only the last was built.

| Design | Bytes | Against it |
|---|---|---|
| Totals in every heartbeat | Grow with the round's length | A heartbeat is cheap only while it repeats the last. A small graph that waits would be refused sooner. |
| A last message of the computation | Once | It must be the same when a rank is run again, and times never are. A refused round would have none. |
| In the hub's log | Once | The commit would wait for it, or it would need entries that earlier voters cannot apply. |
| **The hub asks after the commit or refusal** | About 620 a bank, deflated | The bank must keep them, and may be out of reach. |

After the commit nothing can refuse a round. The hub offers each bank a twelfth of its share of the spare bytes, three times at most,
so all answers take half of them even if a lane repeats each. The question goes ahead of the commit and the sheet is ready, so
the answer passes the bank's "served" and is in the manifest's count: 1,209,384 bytes against the link's 1,209,183 in the round that I checked.
An answer that has to be asked for again is within the bound, but in no manifest, unless the next round has just begun.

What a running round shows costs nothing new. Heartbeats already had each bank's stage, and gained one flag for an idle team.
The hub notes those stages too, which is all that it has of a bank on release 0.6.

## What is measured

A stage is a name that some rank reported, with at most eight spells. Tasks that repeat or overlap need no list of stages, and a day of them makes
as small a sheet as a minute. Each node reads its CPU time and its cores' counters five times a second. Every voter copies all nodes' pages every two
seconds, so a page outlives its node and the leader without a handover. No two clocks are compared but by a question and its answer.

On 100,000 accounts, each of a bank's 16 stages agreed with the nodes' `stage=` lines to 10 ms of CPU and 5 ms of time. Links shaped to 1 and 2 Mbit/s
measured 1.00 to 1.01 and 2.02 to 2.05. Trips of 160 and 250 ms measured 163 to 175 and 254 to 268, on a loaded machine. In a round of 18 s the
timeline's threads took 113 ms of CPU at a voter of the hub, and 54 at a bank's. Rounds were not timed with and without it.

## The limit

It is counted as for the first table: the slowest upload, the hub's least work, the banks' least refinement, and eight round trips.
Bytes, rates, trips, transfers and cores are the round's own. The least work cannot be measured, so it is an estimate for a full-size graph,
from a pass over the pairs at 5.3 ns each: 85 ns to sample (16 passes' worth), 21 at the hub and 11 to refine. It is charged for each transfer,
so it is too high where many transfers share a pair. Bytes that were uploaded twice count twice, since nothing tells which were needless.

## Wrong guesses

- **The best half second is the link's rate.** On a tiny graph that was the heartbeats' 0.02 Mbit/s, and the limit came to 3.5 s of a round of 4.5.
  A rate now counts only if two further windows bear it out. A bank that produces steadily below its link's rate still fools it.
  Asking that of the three best windows left no rate where readers caught up twice. The search now goes on down, past at most half of the bytes.
- **A bank with nothing queued has finished sending.** At 2 Mbit/s the hub was named as waited for, for seconds, while one upload drained from
  the sockets. A bank now also counts while its data arrives. The share of sending still misses what sockets hold.
- **All that other programs use is taken from the node.** On a shared host that was 80 to 98% in every row, and hid what nodes waited for.
  It now counts only while a rank is at work.
- **The spare bytes can be read at any time.** Banks stop counting their vertices once they serve, so they fell to 0, and a lost sheet would never
  have been asked for again. They are now taken at the last look before the commit.
- **A mark is never held up for over 10 s.** A stopped node's engine works on, so its stage seemed to end 7 s late. Both now use the host's monotonic clock.
- **A voter's own page is better than none.** Below level 4 voters copy no pages, so an idle one's passed for the hub's: no stages, and 96% without work.
  Such a hub is now known from heartbeats, like its banks.

## Details that the manual leaves out

- **Reading one.** It shows when half, 90% and the last of the machines had finished each stage. Stages that overlap count the same CPU seconds. The shares of disk and of other programs, which include nodes on the same host, need Linux. The limit's least work is an estimate, and a bank that never fills its link, or uploads twice, makes it too high. A bank's figures take under 1 kB. A killed node's last two seconds are missing.

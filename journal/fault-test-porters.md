# The fault test: porters, and the promises that had no rule

Three seeds had failed and were not run after their mends, and porters had met faults only in a build with lowered thresholds. This entry
follows [the one on hangs](fault-test-hangs.md). The existing rules have the limits that they had.

## What was missing

I read each promise against what the clients send and what the checker demands. Each new rule has a planted bug.

| A cluster would have passed that | Now |
|---|---|
| Lost an upload with its porter, or began again for it | `--large` sets `policy.large_round_accounts`. The hub's ranks are held until one bank or all have uploaded, and then a follower is killed or paused. |
| Could replay a rank only from the start of a stage, where every blow fell | `KILL_BUSY_WORKER` falls up to 0.5 s later. |
| Began again for a worker that is awake a tenth of the time | `SLOW_WORKER` |
| Saved the good rows of a bad batch | One batch in a hundred is followed by a spoilt one. It needs a 400 with its line, and the cuts show that nothing was saved. |
| Served rings from another clustering | Candidates and members are read like clusters and labels, and the banks' members must add up to the hub's counts. |
| Quoted an account id to the hub in an error | The hub's replies, logs and disks are searched. Messages that it has deleted are not. |
| Never answered a request for a round during an outage | 15 s without a reply fails. |
| Called a round refused at one voter and published at another | Each hub voter is asked how the last round ended. This became possible with refusals that are not logged. |

New kinds change every seed's schedule. A version in the seed would have kept each old table of shares for ever, so there is `--without`
instead, and `ScheduleTest` pins one old schedule. Seeds from before this entry need
`--without SLOW_WORKER,KILL_BUSY_WORKER,KILL_PORTER,PAUSE_PORTER`, and since 0.4 also `BROKEN_ROUTE,STALL_FOLLOWERS,SLOW_DISKS,CANCEL`. Their clients now also make the new calls.

`--large` is off by default because a round takes either the large paths or the small ones, and most deployments take the small ones.

## The runs

All were on 32 cores that other work shared, and "Load" is the median load average. A seed was run again only on a later commit.

| Seed | Arguments |
|---|---|
| 32686 | `--banks 4 --staffed 5 --count 90 --rate 10000` |
| 324149 | `--banks 3 --staffed 4 --count 110 --rate 5000 --only KILL_WORKER,PAUSE_WORKER,BRIEF_PAUSE,PART_WORKERS,CLOCK_JUMP,SHORT_CUT,KILL_LEADER,PAUSE_LEADER,HUNG_DISK` |
| 911396 | `--banks 3 --count 80 --rate 10000 --accounts 60000 --large`; on cd6224b the shrunk build in place of `--large` |
| 662524 | `--banks 2 --staffed 2 --large --count 60 --rate 5000 --only KILL_LEADER,PAUSE_LEADER,LONG_CUT,STALL_IN,STALL_OUT,HUNG_DISK,FAILING_DISKS,FAILING_DISK,FULL_DISK,KILL_MAJORITY,KILL_SITE,KILL_PORTER,PAUSE_PORTER,KILL_BUSY_WORKER,CLOCK_JUMP` |

| Seed | Commit | Run | Load | Faults | Published | Ranks replayed | Broken |
|---|---|---|--:|--:|--:|--:|---|
| 324149 | cd6224b | | 186 | 110 | 39 | 27 | Nothing |
| 32686 | cd6224b | | 190 | 99 | 16 | 11 | **One late refusal**: 1 |
| 911396 | cd6224b | | 188 | 90 | 15 | 20 | **One late refusal**: 1 |
| 88557 | d687cfaf | Three banks, large | 85 | 74 | 10 | 9 | Nothing |
| 239514 | 7dd5ced1 | Two banks, large, early pairs by a lowered threshold, no outages | 85 | 70 | 24 | 13 | Nothing |
| 32686 | 85c3ae7e | | 78 | 99 | 15 | 7 | Nothing |
| 911396 | Just before 547b26ab | | 124 | 90 | 13 | 18 | **One late refusal**: 2 |
| 542775 | 547b26ab | Two banks, large, 150,000 accounts, no outages | 128 | 50 | 16 | 20 | Nothing |
| 911396 | 1bfb3539 | | 82 | 90 | 13 | 16 | Nothing |
| 662524 | 79af223f | Outages, and the hub's voters | 91 | 65 | 10 | 4 | **Two late refusals**: 3 |
| 787836 | 385c1fe0 | Five banks | 147 | 90 | 13 | 22 | Nothing |
| 415976 | 5b4502da | Three banks, large | 146 | 76 | 10 | 15 | Nothing |
| 341110 | 656e987b | Three banks, `--stages` | 50 | 24 | 75 | 21 | Nothing |

1. **A running round outlived an outage by more than 15 s while all of the hub's disks failed.** I wrote that no product could meet the rule,
   since a refusal must be logged, and proposed to count the time from the return of the quorum. That was wrong: since 680aa0f2 the voters agree on a
   refusal in memory. The rule stayed as it was.
2. **A deaf bank's upload put its refusal off.** The hub's link to a bank stalled, and that bank's early pairs arrived 3.5 s later. They began the
   13 s again, so the refusal came after 16.5 s. At full size an upload lasts 36 s. Mended in 291abb9c.
3. **Restarts at the hub still put a refusal off.** Once all its voters were killed 2.5 s into a stall, and two of them again 5 s later; the stall ended
   after 20.7 s with the round running. Once it lost three leaders in 14 s, and the refusal took 20.0 s. A voter that has restarted cannot know that it did not
   consent to a publication, and has forgotten the silence. This is a [stated limit](../docs/guarantees.md#where-they-end), and the rule makes no exception for it.

None came from load: each timeline adds up from the product's own constants. In none of these runs was a transfer lost or doubled, a snapshot mixed, or a stale mark late.

### A looser rule, taken back

The guarantees exclude finding 3, so dfe42ead counted a running round's 15 s from the return of the hub's voters, if most had restarted. The history of 662524 then
passed with no change to the product. So did the first one of 911396, and the exception also reached back to restarts that had healed before the outage.
A fault test may be replaced only by one as strict, so ebf3938a reverted it. That run of 662524 stands as failed.

## The final code

The product was that of 2faa10e8, and the rule on refusals the strict one. Each run was made once, three at a time.

| Seed | Run | Load | Faults | Transfers | Published | Ranks replayed | Broken |
|---|---|--:|--:|--:|--:|--:|---|
| 32686 | | 281 | 99 | 5.3 M | 20 | 18 | Nothing |
| 324149 | | 154 | 110 | 2.4 M | 39 | 25 | Nothing |
| 911396 | | 281 | 90 | 5.2 M | 11 | 22 | Nothing |
| 662524 | | 161 | 65 | 1.8 M | 10 | 4 | Nothing, by its timing |
| 435113 | Fresh: `--banks 3 --staffed 4 --large --count 90 --rate 10000` | 291 | 99 | 5.3 M | 13 | 36 | Nothing |
| 180836 | Fresh: `--large --count 90`, so nine banks | 158 | 99 | 24.2 M | 16 | 24 | Nothing |

**Finding 3 is not mended.** A seed does not fix the timing, and in this run of 662524 no round was running when the hub's voters restarted during an outage.

Two times missed their target, both at a load near 290, and I did not trace them: after a leader's death ingest was back in 3.4 s (911396) and 3.9 s (435113), against 3.
The other 67 such deaths took less than 3 s.

## Separate machines, with power cuts

Seed 679388 ran once on the same code: 44 nodes at five sites, with workers, porters and early pairs, at 10,000 transfers a second. Its 17 faults were power cuts of workers,
voters, a whole bank and the whole hub, pauses, and partitions in one direction and both. The check had all the logs, which show 6 replayed ranks and 217 turns to a porter.
Of 4.4 million transfers none was lost or doubled, and 50 rounds were published. **The run failed:** ten promises held, and two broke once each. Neither is mended.

**Quality: clustering 15 was 2.11 times `central` at its worst rank.** A ring of 56 accounts was halved, and one of 49 joined a community. A rank was replayed in that round, but that
is not the cause. `central` on the exported sparsifier makes the same two mistakes with each of six seeds, and on the snapshot with none of three. So this sample, though within ε, turns
the solver's choice of rings. Six other clusterings of the run also lack those two rings and stayed within the bound; I did not trace them. Both rings were still candidates in clustering 15.

**Stale, never partial: a running round was refused 15.4 s into a one-way stall,** with the hub healthy. The time counts from the command, which took about 1.5 s, so the true figure
lies between 13.9 and 15.4 s. I left the noted time as it was. The bank's upload still reached the hub 2 s in, and the refusal came 13.3 s after that. Probably real TCP, with no acknowledgments, then
held back the bank's report that it was deaf, which the local link process delivers. The 13 s leave too little slack for that.

Two rounds missed the aim of 12.0 s for one lost node, both after a fault at a voter of the hub: 12.7 and 14.2 s, against 4.7 undisturbed.

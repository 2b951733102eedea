# The fault test

The failure to fear is a clustering of a graph that never existed. The simulation covers the control
protocol, and the log has its own fault tests, but neither runs real ledgers, sparsifiers and sockets
together. This test does, and sees them only through HTTP.

All runs were on 32 cores that other work kept at a load of 70 to 250, unless called quiet.

## Decisions

**The history holds batch numbers, not rows.** A run sends 26 to 45 million transfers. A batch is a pure
function of the seed and its number, so the checker makes the rows again, and takes their place in the
log from the replies alone. Rows come from a fixed set of pairs, so a snapshot stays at 20,000 accounts and
every clustering can go through `verify`, `central` included. Recording and checking a run of 2.7 million
transfers fitted in a heap of 1 GB.

**Tracers.** One batch more or less is far inside ε on such a graph, so measuring ε cannot show a wrong
cut. Each batch therefore pays one new account, which a later batch reverses. Its edge is a bridge, which
every sparsifier keeps. A cut that is one batch late invents an edge; one that is early loses one.

**ε does not show a light edge counted twice either.** So every line of the sparsifier must also be the
only one of its pair and, across banks, come from the payer. A doubled weight is caught on tracers.

**Bugs are planted outside the product.** A liar between the clients and a real cluster acknowledges a
batch that it drops, with a position that the bank really gave, or sends one twice. Other plants replace
an export's sparsifier. The splice joins samples from two rounds on the same snapshot, not from two attempts
at one round, because a cluster exports only the attempt that won. Each sample passes alone.

**Faults come in bursts.** The first schedule struck every 2 s. It passed nearly everything, and proved
little: 220 faults left 9 published rounds, 5 of them retried. Now one to six faults fall on a round, which
then gets time to end. 219 faults left 54 published rounds, 50 of them retried.

**Faults are aimed by time, not by stage.** The status shows a stage only every 100 ms, and many are
shorter. `--sweep` spreads its blows evenly over a round's length and notes the stage that it saw.

## Runs

The first three had nine banks and a hub of three nodes each, slow links and 60,000 transfers a second,
half to one bank.

| Seed | Commit | Faults | Transfers | Published (retried) | Refused | Broken |
|---|---|--:|--:|--:|--:|---|
| 101, steady hail | just before 607b4c9 | 220 | 26.0 M | 9 (5) | 10 | Traffic, once; reads without a quorum |
| 102 | f0db518 | 219 | 35.7 M | 54 (50) | 4 | Traffic, twice; reads without a quorum; one slow failover |
| 102 again, after fixes 1 to 3 | 57dfd58 | 219 | 45.0 M | 51 (47) | 8 | Nothing |
| 104, `--sweep`, three banks | 57dfd58 | 42 | 8.5 M | 138 (34) | 0 | Nothing |
| 105, four banks, only leaders killed, after fix 4 | 9080fec | 120 | 5.0 M | 20 (11) | 7 | Rounds survive, twice: see "Fixed after those runs" |
| 438952, the defaults | 4c79f93 | 219 | 32.3 M | 52 (44) | 8 | Traffic, once: see below |
| 438952 again, with a fifth of the bytes kept in hand | 221b010 | 219 | 31.7 M | 49 (40) | 13 | Stale, never partial, on three reads: see "Runs after the first release" |

Each of the first three killed all of a site's nodes at once nine times. No run lost or doubled a transfer,
served a mixed or unpublished clustering, or broke Sparsifier or Quality. The worst ε was 0.415. In the
third, five rounds were refused for an unreachable site and three for the bytes of their retries.

### The run that passed the bound

`bin/crosscut faults` on 4c79f93, run once with a fresh seed, 438952, at a load of 13 to 39. It sent
32,273,500 transfers in 538 s. The 200 scheduled faults became 219, since copying a disk takes a kill of its
own. Five rounds were refused for an unreachable site and three for their bytes.

| Promise | Verdict | Checks that hold |
|---|---|--:|
| Saved | Holds | 129,614 |
| Same key, same reply | Holds | 136,152 |
| One snapshot | Holds | 49,429 |
| Sparsifier | Holds; the worst ε was 0.409 | 156 |
| Quality | Holds; at worst 1.30 times `central` | 52 |
| Stale, never partial | Holds | 84,278 |
| Traffic | **Broken** | 103 of 104 |
| Rounds survive | Holds | 528 |
| Recovery | Holds | 274 |

**Clustering 16 was published 0.9% above the bound.** The link counted 2,376,466 bytes against a bound of
2,354,918. The nodes counted 2,304,792, which is 3.0% low and under the bound. The round took three
attempts, and eight faults overlapped it, one of them the death of all of bank0.

After 40 deaths of a bank's leader, ingest was back in 1.12 s at the median and 1.50 s at worst. After 22
pauses it took 1.06 s and 1.37 s. The one round that lost a single node took 5.2 s, against 2.7 s undisturbed.

## What it found

1. **Rounds were published above the traffic bound.** One sent 2,405,495 bytes against a bound of
   2,354,918, and its manifest said 1,594,000. Only leaders' meters counted, but a restarted follower shakes
   hands with every voter of every other site: about 110 kB a restart. The manifest's count was 77% of the
   link's at the median, and 59% at worst. Since 4f3a5b3 followers count too, and the median is 99.9%.
   `verify`'s comparison of the two counts never fired, since it allows 128 KiB a bank.
2. **A voter without a quorum refused all reads**, from 2.7 s after its peers died, with "this node is
   catching up". So did followers during a slow election. It should serve the last clustering, marked stale.
   Fixed in 4f3a5b3.
3. **One change of leader made healthy banks unreachable.** A new leader reported every peer that it had not
   yet heard as silent, and for a second or two the hub refused rounds, naming seven healthy banks. It showed
   in the history, and no rule covers it. Fixed in 4f3a5b3.
4. **A split vote kept ingest away for 3.44 s**, in one of 84 kills of a leader; two of 43 pauses took 3.1
   and 3.5 s. The median was 1.5 s. Timeouts of 900 to 1,200 ms left no room for a second election. Since
   351c39d they are 640 to 850 ms: over 120 kills, the median was 1.38 s and the worst 2.82 s.

One guess was wrong. A new hub leader starts its timers afresh, so killing it during an outage looked sure
to break the 10 s and 15 s. In two tries it did not, since the other bank reports how long it has heard nothing.

## Where the checker was wrong

- It missed finding 2, because it demanded reads only from 10 s into an outage, and those were shorter. The
  finding came from listing the failed reads. Now any node that was left alone must serve during any fault.
- It timed ingest's return by the first request sent after the kill, which a dying leader could still
  acknowledge. Now it ignores acknowledgments in the first 400 ms.

## Times

| Measure | Target | Result |
|---|---|---|
| Round with one node lost; quiet, nine banks, 30,000 accounts | 9.1 to 9.7 s, from 2.7 to 3.1 s undisturbed | At most 7.9 s in 22 rounds |
| The same, loaded, three banks | 11.6 s, from 4.4 s | At most 11.0 s in 40 rounds |
| Disk after ten loads of the same 7.5 million transfers | 1.3 times | 1.09 times (67.2 to 73.6 MB) |
| Round after those, median of seven taken alternately | 1.3 times | 1.02 times (3.87 to 3.95 s), with a spread of 2.8 to 5.6 s |

Two of the six quiet runs were stopped after 150 s with no output, while their host was short of CPU. The
kills landed in every stage of a bank. At the hub they landed in `cutting`, `sparsify`, `merge`, `purify`,
`eigenvectors`, `refine at banks` and `publishing`, and not in the shorter ones. `GrowthTest` asserts the disk
(1.23 times on its small graph) but no time, which at that size is all waiting.

## Fixed after those runs

- **Twelve attempts were not enough under a hail.** With 19 and 21 leaders killed during one round (seed
  105), it was refused. The limit exists only to end a failure that recurs, and is now 64.
- **On real one-core hosts a restarted voter refused reads for 84 s.** It allowed itself four seconds to
  reach the leader's position and then aimed at a newer one, so at 30,000 transfers a second it kept
  missing. It now keeps its first aim. That cause was read from the code; the hosts' logs do not show it.

## Runs after the first release

The first release had two known faults. Its meter was from 8.7% under to 35% over the link's count, which a margin of a fifth
covered. And on 221b010 a hub voter answered three reads with 503, because no voter that it could reach had a clustering's file.
[Round control](round-control.md#session-by-session) and [what a voter serves](serving.md) have the fixes.

The checker became stricter with them. From d9278b8 a read must name the newest published round or be marked stale at once,
where it had 10 s. Each run below was made once. The local ones had eight shared cores.

| Seed | Commit | Faults | Transfers | Published (retried) | Refused | Broken |
|---|---|--:|--:|--:|--:|---|
| 105, four banks, `--only KILL_LEADER`, 10,000 a second | 0b940b5 with the new meter | 120 | 3.2 M | 32 (29) | 1 | Nothing |
| 209503, three banks, `--group-size 4` | b7556e8 | 34 | 0.7 M | 13 (9) | 1 | Nothing. With groups, Sparsifier is not checked. |
| 790642, three banks, `--steady` | c307e38 | 66 | 0.8 M | 11 (3) | 3 | Nothing |
| 455399, three banks, `--sweep` | 74be308 | 24 | | 67 (17) | 0 | Nothing |
| 536197, two banks, only old and empty disks, lost majorities and sites, and paused followers | 3dae80f | 46 | 0.8 M | 18 (9) | 0 | Nothing |
| 550331, 30 real hosts | b7556e8 | 15 | 29.7 M | 37 (7) | 7 | Nothing |
| 550331 again, after a change to checkpoints | Just before 74be308 | 15 | 31.1 M | 39 (4) | 7 | Nothing |

After 96 deaths of a bank's leader, ingest was back in 1.14 s at the median and 2.12 s at worst. In the sweep a round that lost
one node took at most 6.8 s, against a limit of 8.4. In the first run on real hosts one took 12.5 s, against a limit of 12.3; in
the second the worst was 8.4 s, against 11.8.

On real hosts the rule for times was fixed before the runs, and is the local one. A fault is healed when all three voters say that
they are ready, and their leader lists none as down. Only nodes that lost power are excused from serving until then.

`SIGKILL` loses no unsynced write, and the link process cuts only whole sites. So power cuts and partitions inside a site need
real hosts, and `--against`.

## What the checker missed

Reading each promise in `docs/` against the checker's rules gave these holes. Each could have hidden a
broken cluster, and each new rule but the last has a planted bug in the `Planted…Test` classes.

| A cluster would have passed that | Now |
|---|---|
| Marked every read stale | Every node must end by serving the last clustering unmarked. |
| Never relayed a read, since a struck node was excused until its site had healed | A 503 is excused only while all of the site's voters are struck. |
| Refused reads between faults, or left them unanswered | All reads after the first publication count. A node that was left alone may not be silent for 10 s. |
| Went back to an older clustering, marked stale | Only a node that was struck may. |
| Answered 404 for a clustering that its site serves, as one did on real hosts | Clients also read the last two clusterings by number. |
| Counted half of a round's bytes, since `verify` allows 128 KiB a bank | The shortfall must fit the room that the hub keeps: 24 KiB a bank, and more for restarts. |
| Left `Idempotent-Replayed` off a repeat | The header is recorded. |
| Served an empty cluster table with the right total | Rows are counted. |

The rule on silence was wrong at first. It failed `FaultRunTest` at a load of 95, with the test at idle priority, and named all
three voters of a healthy bank. The history showed that the client had stalled too: its 3 s timeouts fired after 3.3 to 9.7 s. A timeout
that fires over half a second late now proves nothing. The limit is still 10 s, and the same history was checked again.

No rule covers ring candidates under faults, or which sites a refusal names. For half a second after bank0's link healed, the
hub refused a round as unable to reach all nine banks. Probably bank0 had reported the peers that it had yet to hear.

### Is the simulation as strict as before?

Its rounds went from two messages of 30 kB a bank to four of 15 kB. That looks like the same load, but the fourth travels beside
the commit, so only 45 kB come before the hub decides. I broke the code on purpose to compare. These are schedules out of 4,000:

| Change | 68dc676, 30 kB | 16b2707, 15 kB | 16b2707, 20 kB |
|---|--:|--:|--:|
| None: schedules that reach a refusal for bytes | 1,046 | 939 | 1,084 |
| The hub ignores the bound: schedules that fail | 624 | 511 | 821 |
| A new leader learns nothing of the old one's count | No such rule | 446 | 434 |
| No exception for a sender that is cut off from its site | No such rule | 4 | 4 |

So 15 kB tested the bound less hard, and messages are now 20 kB. The exception was widened after those schedules failed, but it
hides no breach: a new invariant holds all delivered bytes to the bound, counted or not, and all schedules pass. The last two columns
include that invariant.

### Runs with these rules

Nine banks and 60,000 transfers a second, at normal priority beside other work. Each run was made once.

| Seed | Commit | Faults | Transfers | Published (retried) | Refused | Broken |
|---|---|--:|--:|--:|--:|---|
| 438952, which had failed twice | 11f14eb | 219 | 35.9 M | 46 (41) | 14 | Nothing |
| 675176, `--sweep --count 42` | 16b2707 with the new rules | 42 | 27.9 M | 124 (28) | 0 | Nothing |
| 782896, `--steady --count 100` | 9469371 | 111 | 12.2 M | 15 (8) | 6 | **Traffic**, once: see below |
| 782896 again, after the fix | 578c61d | 111 | 12.4 M | 10 (5) | 7 | Nothing |
| 761788, the defaults | 578c61d | 220 | 28.4 M | 36 (28) | 13 | Nothing |
| 907214, 30 real hosts | 578c61d | 15 | 31.5 M | 41 (8) | 6 | Nothing |

The first was recorded by the earlier clients, so it has no reads by number and no header, and was checked by both sets of rules.
Nine of its refusals were for the bytes of retries. The nodes' count was from 6.5% under to 6.6% over the link's. After 41 deaths of
a bank's leader, ingest was back in 1.08 s at the median and 1.88 s at worst.

In the sweep an undisturbed round took 2.4 s, so the limit was 8.6 s. The 37 rounds that lost one node took from 2.1 to 7.8 s, and the
slowest had a bank's leader paused while the hub solved. Ingest was back in 1.52 s at worst.

### A round that stayed open

In the steady run, **clustering 16 was published 3.6% above the bound**: the link counted 2,438,702 bytes against 2,354,918. The
nodes counted 1,336,024, which the new rule on the meter caught too.

| Seconds from the request | Event | The link's count |
|--:|---|--:|
| 5.1 | The hub scores its third attempt, and commits. | |
| 5.3 | The hub is cut off, before the banks can say that they serve. | 1,297,840 |
| 7.1 to 18.0 | Eight voters of banks restart, and shake hands with the other banks. | |
| 18.4 | The hub gives up on the silent banks, and calls the round published. | 2,438,702 |

No graph data was sent again, and the hub could hear of none of those bytes. The first release has the same wait.

| Option | Verdict |
|---|---|
| Give up after 6 s of silence | The count was then 1,989,545, so this round would have passed. But it only halves the window, and a cut-off bank would have no margin left to mark its older clustering stale. |
| Keep room for eight restarts | That is half of the bound at this size, so most retried rounds would be refused. |
| End the count at the commit | That changes the measure, and not the traffic. |
| **Shake hands with other banks only after reaching the hub** | Chosen, in 307bcd3. No round can use those sessions sooner. |

A seed does not fix the timing, and in the second run of 782896 the hub's cut fell on no commit. So its pass alone proves little. The
link's count is better evidence: in the first 13 s of that cut it was 113,958 bytes with six restarts, against 1,132,263 with eight.

A *bank* that falls silent after the commit can still keep a round open for 13 s. That matters only while a few handshakes are a
large share of the bound, which is 81 MB at a million accounts. [Who holds a session](sessions.md) later took those handshakes away.

### The last two runs

| Promise | Checks that hold, one machine | Checks that hold, real hosts |
|---|--:|--:|
| Saved | 114,140 | 126,590 |
| Same key, same reply | 122,899 | 135,998 |
| One snapshot | 54,767 | 40,199 |
| Sparsifier | 108; the worst ε was 0.392 | 123; 0.402 |
| Quality | 36; at worst 1.47 times `central` | 41; 1.14 |
| Stale, never partial | 130,815 | 96,631 |
| Traffic | 108 | 41, by the nodes' own count |
| Rounds survive | 373 | 416 |
| Recovery | 289 | 89 |

On one machine, ingest was back after 44 deaths of a bank's leader in 1.00 s at the median and 2.16 s at worst. The nodes' count was
from 5.0% under to 17.4% over the link's. Ten of the 49 rounds were refused for the bytes of their retries. That is allowed after
several faults, but at 20,000 accounts it is what a burst most often costs.

On real hosts the rule for healing times was the one above. A fault's start is stamped up to 1.2 s after it takes effect, so the
deadlines of 10 and 15 s are that much too kind there. The last unmarked read came 6.4 s after a stamp, which leaves room. Every
power cut of one voter is logged as a follower's, so ingest's pauses were taken from the acknowledgments, and the leaders from the
nodes' logs. A voter that was parted from its site answered three reads by number with 503, as documented.

### The sweep and growth on 578c61d

`--sweep --count 42`, seed 999515, beside the test suite: 26.4 M transfers, 118 rounds published and none refused. Every check held.
An undisturbed round took 2.2 s, so the limit was 8.3 s; the 40 rounds that lost a node took 2.0 to 7.1 s.

Ten loads of the same 7.5 million transfers took 81.8 MB of disk against 67.8 for one, read 45 s after the last load. That is 1.21 times,
where the first release had 1.09; we did not trace the difference. Seven rounds on each, alternately, had medians of 2.1 and 2.2 s.

## After the work on speed

A follower now computes through its leader's gateway, only leaders hold sessions, and a large bank sends its upload early, in
windows, from lists on disk. The test reached little of that.

| Hole | Now |
|---|---|
| A blow at a follower hit the one that stands by half the time, and none woke a paused rank 0 into the retry on purpose. | `--stages` polls the leader's status, and strikes the first follower of its team: by a kill, a pause to the round's end, or a pause of 2.8 to 4.2 s. The status did show all twelve stages. |
| Failure detection changed, and no rule caught a round that is turned away for a healthy site. | A 503 must name a site that was struck, unless the hub was. It may name others too. |
| 20,000 accounts take none of the large graphs' paths. | Runs marked *shrunk* used a build that is not committed. It always sends ahead and spills, with windows of 16 KiB, pages of 1,024 rows and slices of 1,024 accounts. |

Each run was made once, at a load of 40 to 300. Those with three or four banks had 10,000 transfers a second.

| Seed | Commit | Faults | Transfers | Published (retried) | Refused | Broken |
|---|---|--:|--:|--:|--:|---|
| 757352, `--steady --count 100` | dd3e98b | 110 | 13.0 M | 4 (1) | 5 | Nothing |
| 557255, three banks, `--stages` | ec872b8 | 36 | 5.0 M | 63 (33) | 0 | Nothing |
| 449740, three banks, `--count 60`, shrunk | 9d50976 | 66 | 2.5 M | 13 (9) | 3 | **Stale, never partial**, once: see below |
| 751355, four banks, `--only KILL_LEADER` | 670880f | 80 | 3.0 M | 28 (26) | 0 | Nothing |
| 47383, three banks, `--sweep` | 670880f | 42 | 9.1 M | 149 (32) | 0 | Nothing |
| 970110, three banks, `--stages`, shrunk | 1ffc316 | 36 | 5.2 M | 65 (29) | 0 | Nothing |
| 449740 again, after the fix, shrunk | 7869c13 | 66 | 2.1 M | 11 (7) | 2 | Nothing |
| 643429, `--banks 2 --accounts 200000 --k 100`; the capture shows parts ahead of their index | 0bf5ad9 | 25 | 8.2 M | 8 (2) | 2 | Nothing |

**Round 11 of seed 449740 was refused 17.4 s after a bank was cut off**, against 15. The whole hub died 2 s into the cut, and both
other banks lost their leaders. Each new leader began its 13 s again, as in the first release. This is the guess that
["What it found"](#what-it-found) calls wrong: it needed every witness replaced. [Round control](round-control.md) has the fix, in
56eb910. The second run's timing differed, so `TakeoverTest` is the better evidence.

Under that load, times missed their targets. One of 23 failovers in the steady run took 3.91 s, and one of the sweep's rounds 12.7 s
against 11.0. With `--stages` 10 of 36 rounds and then 9 of 36 passed the limit, the worst at 28.4 s against 10.4. Its log shows no wait,
only slow stages: the hub's other follower took over with cold code, and rehearsed beside the retry.

### The runs on 9ec9a34

Each was made once. The local ones ran two at a time, at a load of 50 to 200.

| Seed | Faults | Transfers | Published (retried) | Refused | Broken |
|---|--:|--:|--:|--:|---|
| 252703, the defaults | 220 | 40.9 M | 49 (42) | 6 | Nothing |
| 533640, `--steady --count 100` | 111 | 13.8 M | 6 (2) | 4, two of them for bytes | Nothing |
| 753704, three banks, `--sweep` | 42 | 6.8 M | 128 (31) | 0 | Nothing |
| 449740 again, shrunk | 66 | 2.3 M | 14 (8) | 2 | Nothing |
| 116042, 30 real hosts | 17 | 29.4 M | 52 (10) | 5 | Nothing |
| 979324, three banks, `--stages`, on 0e54da2 just before | 36 | 4.5 M | 81 (30) | 0 | Nothing |

In the default run no round was refused for its bytes, where ten were on 578c61d. The nodes' count was from 0.0% to 2.6% over the link's.

**The target for a round that loses a node was missed under load.** The sweep passed it in 3 of 40 rounds, and `--stages` in 8
of 35, at worst 23.7 s against 8.5. Five of those eight, though not the worst, fell after other fault runs had begun. Compute threads
yield to all other work here, so load was a likely cause. To separate it from the cold stand-by, the same sweep ran once more with only two cores
in other use. Every promise held, and the worst of its rounds took 6.7 s against 8.2; the nodes' count of bytes was from 1.8% under the link's to 25% over,
which we did not trace. `--stages`, which aims at the computing follower, has not run on a quiet machine.

On real hosts a fault counts from just before its command, or from its victim's last answer if that is earlier. It is healed by the
same rule as before. One round there took 15.3 s against 10.8. Its first `merge`, the first with a hub voter that had just restarted, had
run for 5 s when the busy bank's leader lost power; we did not trace why. That bank's voters took 20 to 30 s to be ready after a power cut, and
the slowest restart of the last such run took 23. The machines differ, so that is no comparison of the code.

## Separate machines, with power cuts

Forty-four one-core nodes at five sites took 10,000 transfers a second through 16 faults (seed 539366, ef48af7): power cuts of workers, voters, a whole bank and
the whole hub, pauses, and partitions in one direction and both. Of 62 published rounds none was wrong, and no transfer was lost. One read in 64,190 broke a promise:
a voter served clustering 11 without the stale mark, 230 ms after 12 was published.

Its answers went 11, 10, 11, and I first took that for a log that had gone backwards. In fact it had restarted half a minute before, served nothing, and was passing reads to
its leader. A voter that served nothing told the leader not to wait for it, by the greatest possible version, and still had its lease renewed. It then began to serve an older
state before the next bulletin had been heard. It now answers with the version of the bulletin that it heard, so the leader waits for it as for any other.
One machine never showed this: there a voter gets its files in far less time than a round takes. No automated test covers it.

With the mend, the same seed and faults kept all eleven promises over 52 rounds and 4.5 million transfers. The race is rare, so one clean run is weak evidence.
The check was not given the nodes' logs, which it needs to see whether other sites repeated work. A round that lost a bank's worker took 13.3 s, against 3.7 undisturbed and an aim of 10.6.

Two more faults came from the last runs on one machine:

| Seed | Fault | Mend |
|---|---|---|
| 324149 | The hub leader's clock jumped ahead, and a round was charged with earlier rounds' bytes: 1,075,002 for 367,117 | The time of day only begins a count |
| 911396 | In a large round, a leader that resigned for a full disk won the next election, since patient voters were no quicker to stand | It stays out for twice their patience |

## The hang of seed 32686 is mended

Ratis's election thread ends for good when it cannot save a term, and the voter stays a candidate. Not standing while the disk is known to fail would only narrow the window,
since the probe runs every 1.5 s. So a candidate that has asked for no vote in ten election timeouts now restarts its replica, as after any other failure. `UnsavedTermTest` hangs
without that. [A later entry](fault-test-porters.md) has the later runs of seeds 32686, 324149 and 911396.

## Details that the manual leaves out

- The checker rebuilds each snapshot from the acknowledged positions, runs [`verify`](../docs/verification.md) on it, and compares every read
  with the clustering that it names. Each batch pays one new account, so a clustering that is off by one batch fails. It also demands that:

  - A healthy node answers, and a bank with a quorum saves a batch, within 10 s.
  - Every round has one ending at all sites, stays under the traffic bound, and is refused only for an outage or a cancel.
  - A bad disk or a silent link shows in the status.
  - A site with no fault computes a round only once.
  - No account id is in the hub's replies, logs or disks.

## Running it on real hosts

Run `crosscut faults --against DIR --seconds 300 --out run/` on a new [deployment](../docs/deployment.md) with `--audit`. Once it prints `Faults may begin`, cause faults and undo them.
Note each in `run/faults.txt`, with the Unix times at which it and its undoing began. An isolated voter counts as paused.

```
PART_WORKERS north-5,north-6 1799237200 1799237215
LONG_CUT south 1799237260.1 1799237282.1
```

Then copy the nodes' logs to `run/logs/NODE.log`, and run `crosscut faults --check run/`.

# Rounds on separate machines

## The machines

For the first release, rented virtual machines with one AMD EPYC core and 4 GiB each, in eight sites with 200 Mbit/s and round
trips of 80, 160 or 250 ms between them. Two pairs of banks shared a site and its links. One of the hub's
voters had two cores in the runs on 30 machines and in those of 33 million accounts.

Two things about them decide most of what follows, and I measured both too late:

- **They are uneven.** One fixed loop took from 0.88 to 2.29 s on 27 of them (median 1.06), most of which
  were otherwise idle.
- **Their network is a tunnel that runs on the same core.** Three idle pairs moved 63, 148 and 189 MB/s
  over plain TCP.

## The runs of the first release

k = 2,000 throughout. "4 + 11" is machines a bank, and at the hub. "Cold" is a process's first round.

| Commit | Accounts | Machines | Round, s | Note |
|---|---|---|---|---|
| b91b350 | 3.3 M | 30 (3 + 3) | 55.8, 40.0, 42.6 | The first is cold |
| 172b1e6 | 3.3 M | 100 (9 + 19) | 64.5, 37.7, 36.1, 36.6 | The first is cold, the last profiled |
| 172b1e6 | 3.3 M | 100 | 67.3 | 1.7 Mbit/s |
| 172b1e6 | 33 M | 47 (4 + 11) | 271.7 | Cold † |
| fd9bafb | 33 M | 187 (16 + 44) | 201.9 | Cold; eight nodes profiled † |
| 04f0251 | 33 M | 47 | 274.1 | Cold, beside the fault test and another ingest † |
| 04f0251 | 10 M | 47 | 140.2 | Cold, and asked for by mistake while the last banks still ingested † |
| 04f0251 | 10 M | 47 | 87.3 | |
| 04f0251 | 33 M | 187 | 173.3, 143.2 | New workers are cold in the first |
| 04f0251 | 33 M | 187 | 172.6 | A bank's worker killed at 94 s, after the uploads; two attempts |
| f3838ff with 8c74812's change | 33 M | 187 | 169.0 | All cold. Other nodes started on 30 of the machines while the hub solved. |
| The same | 3.3 M | 591 | 53.4, 34.4, 32.4 | The first is cold; another 312 listed workers were absent |

† By my mistake, four of the 36 links between banks were still at 1.7 Mbit/s from the slow run. I estimate
1 to 3 s of a round from the bytes that they carry.

One bank had 15 machines where the others had 16. A request for 235 more machines brought 170, and one for
65 more was refused. A later one for 735 brought 448 in a quarter of an hour, so nothing ran on 1,000.

## Three times the machines, a tenth off the time

The stand-in took 40 s on 30 machines and 36 s on 100. I expected serial work on rank 0. A profile said
otherwise: a bank's worker was busy for 10 s, of which its JVM had 4 and its own arithmetic 1.4. The rest was
the kernel and the tunnel. So I counted the bytes between ranks, by call site, on the stand-in with 16 ranks
a bank and 32 at the hub, after the first fix below:

| Exchange | MB |
|---|---|
| A bank, in all (323 supersteps) | 1,750 |
| of which the slow-mode filter: 12 steps of 8 floats | 754 |
| of which the error probe: 20 steps of 2 floats | 314 |
| of which moving the edges themselves | 78 |
| The hub, in all (273 supersteps) | 1,795 |
| of which regions' sizes, summed densely each turn | 430 |
| of which contracting to aggregates | 250 |

A rank's halo was 120,000 vertices, about three times what it owned. Payments that leave a community go
anywhere, so no partition makes that small.

| Fix | Bytes |
|---|---|
| fd9bafb: a turn of voting sends a bit for each halo vertex, and only the labels that changed | The hub's 29 turns: 126 MB, where 29 whole refreshes of 32 MB are 940. A bank's 12: 20 MB for 150. |
| 04f0251: the filter and the probe round their vectors to 16 bits. The owner rounds too, so the probe's witness is still exact. | 534 MB less a bank, by arithmetic |
| 04f0251: in a bank's team of six or more, rank 0 keeps no edges | It has 18 s of CPU more than a worker at 33 M accounts, partly in the middle of the others' steps |

None changes a team of one. On 47 machines they gained nothing that I could see (271.7 s, then 274.1 s under
worse conditions): four ranks have small halos for their size, and their heaps are nearly full.

On 187 machines the second commit took the banks from 115 s to 96. Four times the workers then gave 1.6 times the
speed, against a target of 2.8. A bank's worker was busy for only half of the banks' time, and waited for slower
ones in the rest. Merging did not shrink at all (26 s, then 23): 540 MB go into the hub's one-core gateway and out again.

## Ranks that held ghosts

I had blamed the uneven machines for all of that waiting. Peak memory by rank showed another cause: in every bank
the last two ranks used 1.3 to 1.9 GiB, and most others 0.7. Ghosts are numbered last, shares were balanced by
edges, and a ghost's few edges all end on other ranks.

8c74812 counts a ghost's edge three times. I tried no other factor. The twelve workers that I then read used 0.7 to
0.9 GiB, and the banks took 80 s with every process cold, where they had taken 96 s with warm voters. The whole round
gained only 4 s, as the hub lost 9 s in one stage while other nodes were starting on its machines.

At this point the projection to 400 million accounts was 14 to 29 minutes.

## A profile of every exchange

So far I had guessed at causes from totals. On 68dc676 I wrapped `MeshTeam` in a scratch probe that recorded, at
each exchange on each rank, the call site, the bytes, and the processor time of the thread, the JVM and the machine.
The graph had 33 million accounts. The voters had four cores, three banks had 19 ranks and six had 7, and the hub
had 47. Only the hub's links were shaped. Seconds of a second round, for the mean one-core worker:

| | Bank, 7 ranks | Bank, 19 ranks | Hub, 47 ranks |
|---|---|---|---|
| Wall time, without waits for other sites | 87 | 50 | 70 |
| Its own arithmetic | 29 | 10 | 10 |
| The rest of its JVM: TLS, collector, compiler | 9 | 7 | 6 |
| The kernel and the tunnel | 22 | 12 | 10 |
| Idle, waiting for other ranks | 27 | 21 | 44 |
| MB sent | 1,540 | 690 | 270 |

Arithmetic was a fifth of the time, and the only part that shrank in proportion. A byte sent and received cost 20 ns,
an empty superstep 9 ms on 19 ranks, and 16 s of the hub's time went on 58 lock-step deliveries of uploads, in which
few workers had anything to decode. The rank that held a bank's block 0 exchanged 1.55 times the bytes of the others.

That set the order of the work, which the pages on the sparsifier, the solver and the round describe: fewer bytes,
then fewer supersteps, then less on rank 0. The same machines, as it landed:

| Commit | First round, s | Second, s | MB sent by a worker of 19, of 47 | Change |
|---|---|---|---|---|
| 68dc676 | 185 | 165 | 690, 270 | |
| 740fdb5 | 165 | 118 | 620, not read | Heaps keep their pages; sums go over a tree; ints are packed |
| 3c0811d | 330 | | 625, 164 | Uploads stream through rank 0. I spoiled this run; see below. |
| 37f1f7a | about 142 | 84 | 300, 134 | The sparsifier sends less; a bank's numbering is shared |

## What did not help

To compare JVM options I gave them to every second or fourth worker of the same teams, so that all shared one round.

- **Cheaper bytes.** I expected TLS and copies to matter. The network threads used 2 ms for each MB, in or out, and
  most of the cost was outside the JVM. Plain TCP between four pairs of idle machines cost 6 to 14 ms for an MB each
  way, the same with writes of 16 KB, 64 KB, 256 KB and 1 MB. So the transport is unchanged.
- **The serial collector.** It needs no barriers and no second thread, but workers used the same processor time as
  with G1 (14.0 s against 13.4), and with a nearly full heap their first round collected for 8.3 s against 2.0.
- **A rehearsal on one-core workers.** It took about 25 s, and saved 4 to 12% of a first round's processor time. In the
  second round the same groups differed by as much. With the compiler's priority also at its lowest, it was still running when the round
  began, and the round took 330 s.
- **Less compiling.** The JVM's usual thresholds made no difference. In one JVM on a larger machine, a first round of
  500,000 accounts took 43 and 45 processor-seconds and a fifth 7.3. Less inlining, less unrolling, fewer loop passes
  and no speculation each left the first at 39 to 44 and made the second slower.
- **Shares in proportion to speed**, which I had expected to be the largest gain. A fixed loop's time varied 2.9-fold
  among the workers, but did not predict their processor time in a round five minutes later (correlations of -0.39,
  -0.03, 0.35 and -0.19 in four teams). Even one round predicted the next only weakly (0.22 to 0.62). These machines
  are slow by turns, so I did not build it. Leaving out the slowest tenth, chosen with hindsight, would have gained
  about 6% at the hub.

## What helped a little

- **The compiler at ordinary priority on one core** (b7556e8). A first round costs a worker about twice a later one,
  and the second still compiles. With the compiler no longer giving way, workers' processor time fell by 3 to 18% in
  the first round and 9 to 13% in the second, in three groups of 12 to 24 workers.
- **Fewer bulletins** (fad1840). While it waited for uploads, the hub's leader used 15% of a core, part of it on
  receiving them. It was calling 46 nodes four times a second, and would call 189. Workers of a large site now hear
  once a second. I did not measure this change alone.
- **Smaller teams at banks** (b7556e8). On the stand-in, banks with 3, 5, 7, 9, 13 and 15 ranks all reached their
  sample in 2.1 to 3.4 s once warm, and the smallest was the quickest when cold (8.8 s against 10.5 to 16.5). A bank
  now takes a worker for each 120,000 accounts that it knows, not 60,000. The hub's stages took 9.6 s on 9 ranks and
  7.9 on 20, so its rule stays.

## The runs on be80766

Up to 1,000 machines this time, got in five requests of at most 266. The caps on links were now for each sending
machine, so banks in one site no longer shared one. "Large" voters had four cores, and every other machine one.

| Accounts | Machines | Voters | Rounds in order, s | Note |
|---|---|---|---|---|
| 3.3 M | 30 | Small | 50.8, 26.2, 21.7, 20.2 | |
| 3.3 M | 100 | Small | 40.9, 18.2, 14.0, 12.4 | |
| 3.3 M | 1,000 | Small | 43.1, 22.0, 18.3 | Some idle members were exporting or loading another graph |
| 3.3 M | 30 | Small | 51.3, 26.1, 23.2 | |
| 3.3 M | 30 | Small | 57.9, then three refused | The same processes, at 1.7 Mbit/s |
| 3.3 M | 30 | Small | Refused, 76.4, 60.0, refused, 55.7 | New machines, 1.7 Mbit/s, packets of 1,500 bytes |
| 10 M | 188 | Large | 53.2, 27.1, 21.7, 19.7 | A hub voter was also comparing labels during the first |
| 33 M | 47 | Large | 117.7, 82.9, 73.2 | † |
| 33 M | 188 | Large | 81.2, 44.2, 38.6, 41.2, 41.5 | ‡ |
| 33 M | 47 | Small | 164.0, 102.9, 89.3 | A bank's leader lost its office 21 s into the first † ‡ |
| 33 M | 188 | Small | 92.2, 53.0, 50.4, 62.9, 73.9 | A worker killed in each of the last two ‡ |
| 100 M | 188 | Large | 188.4, 132.4 | ‡ |
| 100 M | 1,000 | Large | 142.6, 97.6 | |

† The larger team's workers were listed but not started. ‡ About 260 other machines were starting on the same farm
during some rounds. Up to three clusters also ran at once, each on its own machines.

Against the first release, 33 million accounts on small machines went from 274 s to 164 on 47 (first rounds), and from
143 s to 53 on 188 (second rounds). **The speed-up from four times the workers rose only from 1.6 to 1.9**, as the small
team gained nearly as much as the large. I had expected large voters to raise it, by shortening the serial part. They
took 16 s off the small team's third round and 12 off the large one's, which left the ratio where it was.

The mean worker's own time did fall 2.9 times at a bank and 3.1 at the hub. The slowest worker's fell 2.0 and 1.9
times, and a step waits for that one. What is left to try:

- **Steps that do not wait for everyone**, or shares that move during a step. Labels would then depend on timing.
- **Uploads that go straight to the hub's workers.** They would need a second kind of link, with its own meter.
- **A dictionary divided among workers.** It is what keeps a bank's voters large at 400 million accounts.

ARI and rings are from a scratch program that compared `export`'s labels with the generator's truth, as `verify`
needs the whole graph in one process. The truth does not depend on `--transfers`, so it can be made with few.

## A second try at 2.8 times

With one run on rented machines to spend, I first built a model. It ran the stand-in's ranks as threads, multiplied their
processor time and bytes by ten, charged 10 ns a byte and 0.17 ms a message at each end, and followed the longest chain.
It leaves out the links and the machines' unevenness, and overstates work that follows k. For 16 + 44 at 52ae4b8:

| Seconds | Workers compute | Rank 0 computes | Bytes | Messages |
|---|--:|--:|--:|--:|
| A bank | 3.6 | 3.3 | 7.2 | 0.7 |
| The hub | 5.7 | 4.4 | 16.3, of which the relay of uploads 10.5 | 1.8 |

| Idea | Verdict |
|---|---|
| Route small messages over a grid, 12 for 43 | About 0.4 s by arithmetic. Not built. |
| Calm the collector | A one-core worker's pauses add up to under 0.1 s a round. Nothing to gain. |
| Banks send each other their ghosts' labels | 0.3 s, and a trip more for small graphs. Not built. |
| [Send samples while they are measured](merge.md#sending-before-measuring) | Built |
| Copy a label table's names to the other voters while the hub solves | Built (23c7bd1). They are four fifths of 57 MB, which went twice after refinement. |
| Shares by speed, or leave out the slowest | Not built, on the weak correlations above |
| Let all three of the hub's voters relay | Not built. I expected the banks' uneven finishing to hide the relay. **That was wrong.** |

Then 1ffc316, with the banks' and the solver's changes, on 33 million accounts, seed 80417 and small machines only:

| Machines | Round, s | Banks | Merge | Solve | Note |
|---|--:|--:|--:|--:|---|
| 47 | 89.5 | 47.7 | 12.3 | 23.7 | The larger team's workers were listed but absent |
| 47 | 75.2 | 42.5 | 5.6 | 21.1 | |
| 47 | 76.0 | 39.5 | 6.1 | 25.0 | |
| 188 | 66.4 | 31.7 | 13.8 | 15.0 | All processes new |
| 188 | 50.9 | 26.6 | 5.5 | 13.3 | |
| 188 | 50.0 | 25.0 | 7.5 | 12.3 | |
| 188 | 73.8 | 6.7 | 9.9 | 14.2 | A hub worker killed; the stages are the second attempt's |
| 187 | 63.4 | 24.5 | 4.4 | 13.5 | A bank's worker killed; likewise |
| 182 | 49.7 | 22.4 | 8.6 | 13.9 | Without five of the banks' slowest machines, chosen with hindsight |

**The large team is no faster than at be80766, and the ratio fell from 1.8 to 1.5**, since the small team gained 13 s. First rounds
fell from 164 and 92 s. The machines and the seed were not the earlier run's, so small differences say little: a bank's
mean worker took 8.1 s against 8.4, and its slowest 18.4 against 15.0. Neither of the two changes above was timed alone here. The
stages after the solve took 5.2 s against 5.9.

The last row shows what binds. Slowness did persist this time: one round's work predicted the next with a correlation of 0.83
at banks and 0.66 at the hub. Leaving out the five ended the banks 2.6 s sooner, but the merge took 1.1 s longer, and
the round gained 0.3 s. Banks now finish within a few seconds of each other, and some then wait up to 4 s for the hub's leave to
send their last window. When one bank was late, the merge took 4.4 s; when all came at once, 9.9.

So the relay comes first, and shares by speed after it. Neither would reach 2.8, which needs 27 s: a bank's mean worker
and the hub's already work for 14 s, without their waits, and the closing stages take 5 s whatever the team.

## Refused rounds at 1.7 Mbit/s

The first release ran once at this rate, and was published. So was my first round here, but the next three were
refused, the first of them 14 s after the uploads began, each for another bank. Two requests between them were
turned away at once, as a bank was still unreachable.

Sampling the banks' sockets showed round trips of at most 1.2 s, so heartbeats were not waiting in a long queue.
There were many retransmissions, and connections that had seen no acknowledgment for up to 14.7 s. My reading is that
the three bulk connections keep a short queue full, and that the heartbeats' connection, with one packet in flight,
loses it several times and backs off. The gateway counts any packet as a sign of life, but the round's own clock
hears only signals.

I blamed the machines' 60,000-byte packets, a few of which fill that queue. That was wrong: with 1,500 bytes, two of
five rounds were still refused. The local link process has no queue that drops, so no test on one machine shows this.

[Heartbeats on a full link](full-links.md) confirms that reading, and has the fix.

## Power cuts and partitions

The first run, on 04f0251 with seed 605818: 30 machines, 60,000 transfers a second for 471 s, half of them to one
bank. The 15 faults were power cuts of two whole banks and of the whole hub, six power cuts of single voters,
a bank and the hub cut off, a bank cut off in one direction, a bank's three voters parted from each other,
and two voters parted from their own site and the hub. A power cut dropped unsynced writes.

Eight of the nine promises held. "Stale, never partial" failed 149 of 35,743 checks. Every refusal of a read in
the history is `503 this node is catching up` from a voter that had just restarted. Most took 1 to 13 s. One
voter of the busiest bank, whose core was saturated, took 84 s after the bank's power cut and 30 s after its
own. Its peers served meanwhile, and no answer was wrong or wrongly marked.

The checker excuses a struck node until the recorded time of healing. I had recorded each node's first success
of any kind, and a forwarded batch succeeds before the node is ready. Later times would pass the check, but
choosing them after seeing the result proves nothing, so the failure stands. The voter could apply the log only a
little faster than it grew, and each try at catching up aimed at a newer position. 8e03cee keeps the aim fixed.

Five rounds were refused: four for an unreachable bank, and one whose retries would have passed the bound on
bytes.

A second run, after 8e03cee and with seed 203057, repeated only the busiest bank's power cut, for 47 s: 10.4 million
transfers in 188 s, 14 rounds published and one refused. Every check held, with healing recorded as before. That is
weak evidence for the fix. The same slow voter served again after 48 s and its peers after 16, and the rule that
failed applies only while some fault is in force, which this time none was. The other 14 faults were not repeated.

[What a voter serves](serving.md#why-catching-up-took-so-long) has what was found and changed later, and
[the fault test](fault-test.md#runs-after-the-first-release) the two runs that then passed.

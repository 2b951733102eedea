# Rounds on separate machines

## The machines

Rented virtual machines with one AMD EPYC core and 4 GiB each, in eight sites with 200 Mbit/s and round
trips of 80, 160 or 250 ms between them. Two pairs of banks shared a site and its links. One of the hub's
voters had two cores in the runs on 30 machines and in those of 33 million accounts.

Two things about them decide most of what follows, and I measured both too late:

- **They are uneven.** One fixed loop took from 0.88 to 2.29 s on 27 of them (median 1.06), most of which
  were otherwise idle.
- **Their network is a tunnel that runs on the same core.** Three idle pairs moved 63, 148 and 189 MB/s
  over plain TCP.

## Every run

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

The projection to 400 million accounts misses or barely meets 15 minutes, and the design has not been changed for
that. What would change it is below.

Not tried, for lack of time:

- **Shares in proportion to each machine's speed.** It is probably the largest gain here, but labels depend
  on the partition, and would then depend on timing.
- **Uploads that go straight to the hub's workers.** Today all pass through the gateway, in and out. It would
  take a second kind of link between sites, with its own meter.
- **Sparse sums of regions' sizes.** They cost a rank the same at any size of graph, so they matter only on
  small ones.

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

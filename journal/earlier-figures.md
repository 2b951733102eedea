# Figures of earlier releases

What release 0.2.0 measured, and which targets it missed, as a mark for later work. "Today" and "projected" mean that
release. [Speed](speed.md), [latency](latency.md) and [rounds on separate machines](scale.md) have the single runs behind
these summaries. Current figures are in [performance](../docs/performance.md) and [scale](../docs/scale.md).

## On one machine

The stand-in has 3.3 million accounts, 50 million transfers, nine banks and k = 2,000. Two virtual machines with 32 AMD
EPYC cores ran it, on hosts with other tenants. The same round took about 1.3 times as long on the *slow* one as on the
*fast* one. "The independent checker" is a separate program that shares no code with Crosscut and is not shipped.

| Measure | Target | Result | |
|---|---|---|---|
| The stand-in's round | Half the time of power-method clustering, or 14.4 s | 3.8 s | Met |
| The same | Half the time of Leiden, or 5.5 s | 3.8 s; 3.4 s on a later night | Met, though Leiden's time varies |
| Its memory, all processes | 16 GiB | 13.9 GiB with one node a site; 26 with three | Met with one |
| Time and memory at ten times the size | 12 times | 1.8 and 1.6 times | Met, but fixed costs flatter it |
| Its traffic, all links and both ways | 20 bytes a vertex | 15.3 | Met |
| Its export | 10 s | 0.5 s | Met |
| Acknowledgment during a round, p99 | 25 ms | 17 ms | Met |
| Look-up during a round, p99 | 5 ms | 8.8 ms; 5.6 to 6.7 on separate machines | **Missed** |
| Bulk load | 1 million transfers a second | 1.5 to 1.7 million | Met |
| `demo`, once built | 30 s | 8 to 9 s; 41 s on two cores | Met, but not on two cores |
| Bytes for 16 times the transfers | 2.5 times | 1.63 times | Met |
| Bytes for 64 times, over those for 16 | 1.15 times | 1.06 times | Met |
| Bytes on any hard graph | 50 a vertex | At most 45.6 | Met |
| Mean conductance over the centralized run's, with planted clusters | 1.03 times | At most 1.03 in 43 runs, and 1.04 in one of `many-rings` | **Missed** there |
| Conductance against an independent textbook run | 2 times | Over 2 where the textbook misses the communities | **Missed** there |
| Rings among the top 400 candidates | 90% | 97% to 100% | Met |
| Accounts that keep their cluster id | 95% | 97.6% to 99.8%, but not on long chains | Met, with that exception |
| Ingest back after a leader's death | 3 s | 2.2 s at worst | Met |
| A round that loses a node | 1.5 times plus 5 s | Over it in 3 of 40 rounds on a busy machine, and in 1 of 6 on real hosts | **Missed** by those |

Of the median first round on the fast machine, banks took 2.0 s until their uploads, the hub 0.1 s to merge and 0.6 s to solve,
labels and refinement 0.4 s, and scoring and publication the rest. About 1.3 s of the whole is the links' latency.

`--verify` also checks the first round against every promise. An independent checker passed a round of `9ec9a34` on its own
generator's stand-in, without its textbook run: the quadratic form was within 0.625 to 1.379 of the true one, and the worst rank 0.94 times the centralized run's.

### Peers

Both peers start with the whole graph in memory, use all cores and cross no link. They are not shipped here. *Power* is
Macgregor's power-method spectral clustering in Numba, with 64 vectors, 30 steps and 20 Lloyd steps. *Leiden* is
NetworKit's `ParallelLeiden` at resolution k/10.

They ran three times on the fast machine, alternately with the runs above. Their graph is the one that the independent checker
used, and the last three columns are measured on it; the peers' last two are from another seed of that generator.

| | Seconds, median and range | Mean conductance | Adjusted Rand index | Rings found |
|---|--:|--:|--:|--:|
| Crosscut | 3.8 (3.8 to 4.0) | 0.175 | 0.983 | 100% |
| Power | 28.7 (27.5 to 29.9) | 0.215 | 0.870 | 0% |
| Leiden, which ignores k and makes about 7,800 clusters | 11.1 (11.0 to 11.2) | 0.235 | 0.866 | 47% |

Leiden's time depends on the day and the graph. On such machines it has taken from 7.5 to 13.7 s, and a first round is just over half of the least.

### Growth

Three runs each of `9ec9a34` on the slow machine.

| `--accounts`, `--k` | First round, s | A later one | Peak GiB |
|---|--:|--:|--:|
| 100,000, 100 | 3.8 (3.4 to 4.3) | 1.6 | 8.1 |
| 333,333, 200 | 2.8 (2.7 to 2.9) | 2.0 | 8.8 |
| The stand-in | 4.9 (4.6 to 5.0) | 4.5 | 14.1 |

The smallest graph is loaded before the nodes have finished rehearsing, so its first round runs beside that.
Ten JVMs and the links' delays cost the same at any size. Larger sizes on separate machines say more about growth.

### Three nodes a site

With `--nodes 3`, thirty JVMs share the slow machine, and one at each site computes. Three runs of `ddb6be6` on the stand-in:

| | Seconds | CPU seconds |
|---|--:|--:|
| Starting the nodes | | 664 |
| Ingest | 17.5 (16.2 to 18.2) | 427 |
| First round | 6.0 (5.5 to 6.2) | 121 |
| A later round | 5.1 (4.9 to 5.4) | 98 |

Peak memory is 25.8 GiB (25.6 to 26.0). Each of the twenty voters that stand by holds 0.4 to 0.7 GiB.

### Live ingest and look-ups

```sh
bin/crosscut bench stream --seconds 10
```

Thirty nodes, three for each site, hold the stand-in and take 60,000 transfers a second, half of them at one bank, and 200 look-ups.
The load is open-loop, and a wait for one of the generator's connections counts. Calls go to each bank's leader; one sent to
a follower that computes also waits for that node's pauses.

Three runs of `ddb6be6` on the slow machine, in milliseconds:

| | No round | During rounds | Across a leader's death |
|---|--:|--:|--:|
| Acknowledgment, median | 5.4 | 6.1 | 5.7 |
| Acknowledgment, p99 | 12.4 (11.6 to 13.3) | **17.1** (16.9 to 19.1) | 1,170 (848 to 1,201) |
| Acknowledgment, p99.9 | 18 (16 to 20) | 27 (24 to 30) | 1,283 (962 to 1,313) |
| Look-up, median | 2.1 | 2.2 | 2.1 |
| Look-up, p99 | 8.1 (7.5 to 8.5) | **8.8** (8.0 to 9.0) | 14 (11 to 22) |
| Look-up, p99.9 | 20 (14 to 33) | 18 (16 to 19) | 124 (101 to 130) |

Look-ups miss 5 ms on this machine even with no round. Most of the slow ones [wait for a core](latency.md#once-the-leader-only-serves)
on their way to or from the handler.

### On separate machines

```sh
bin/crosscut bench stream --against consortium/ --seconds 20
```

This uses a new deployment of `bank0` to `bank8` and a hub. It ran once on thirty machines of two cores, with
no added delay and the generator on one of eight. The build was `ef9d222` with a trial form of today's rule for who computes.
Traffic between the machines went through tunnels that use their cores, and their processors differ.

| Two phases of rounds, ms | Median | p99 | p99.9 |
|---|--:|--:|--:|
| Acknowledgment | 5.6, 5.7 | 14.0, 16.1 | 23, 38 |
| Look-up | 2.3, 2.2 | 5.6, 6.7 | 14, 31 |

When a follower is missing, or the graph needs every machine, the leader computes too. In such a phase p99 was 46 and 25 ms.

### Bulk load and the demo

```sh
bin/crosscut bench bulk --accounts 1000000
time bin/crosscut demo
```

Loading 15 million transfers into one bank with three voters, checking included, ran at 1.54, 1.56 and 1.71 million a
second on the slow machine at `9ec9a34`. `demo` took 8.3 to 9.3 s there, and 41 to 42 s on two cores of the fast one.

### Hard graphs

```sh
bin/crosscut table --seed 70611
```

Each graph has 100,000 to 170,000 accounts and goes through a real cluster and `verify`, with k = 100 and
ε = 0.5, at `9ec9a34`. All 44 runs kept every promise. A figure in brackets is without mirrors, where that differs. "Worst rank" is the
ratio that the Quality promise limits to 2. No run made a cluster of under five accounts.

| Graph | Edges kept a vertex | Measured ε | Bytes a vertex | Mean conductance | Over `central`'s | Worst rank | Rand index | Rings as clusters | As candidates |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `density-1` | 5.43 | 0.381 (0.363) | 15.1 (17.4) | 0.1655 (0.1656) | 0.982 (0.983) | 0.95 | 0.985 | 1.00 | 1.00 |
| `density-4` | 7.80 (7.81) | 0.382 (0.386) | 20.1 (24.8) | 0.1724 | 0.997 | 0.95 | 0.999 | 1.00 | 1.00 |
| `density-16` | 9.95 | 0.392 | 24.5 (30.6) | 0.1732 | 0.999 | 0.95 | 1.000 | 1.00 | 1.00 |
| `density-64` | 11.16 (11.15) | 0.432 (0.402) | 26.1 (27.0) | 0.1736 | 0.997 | 0.95 | 1.000 | 1.00 | 1.00 |
| `lopsided` | 5.34 (5.35) | 0.383 (0.373) | 14.5 (16.6) | 0.1656 (0.1652) | 0.984 (0.982) | 0.95 | 0.985 | 1.00 | 1.00 |
| `dense-bank` | 5.47 (5.48) | 0.408 (0.399) | 14.8 (17.3) | 0.1655 (0.1656) | 0.982 (0.983) | 0.93 | 0.983 | 1.00 | 1.00 |
| `idle-bank` | 5.41 | 0.373 (0.358) | 14.6 (16.9) | 0.1661 (0.1660) | 0.983 (0.982) | 0.94 (0.95) | 0.986 (0.985) | 1.00 | 1.00 |
| `receive-only` | 5.10 | 0.367 (0.363) | 14.6 (22.0) | 0.1546 (0.1544) | 0.986 (0.984) | 0.95 | 0.987 | 1.00 | 1.00 |
| `processors` | 5.66 | 0.368 | 15.5 (17.9) | 0.2270 | 0.984 | 0.95 | 0.931 (0.928) | 1.00 | 1.00 |
| `leaves` | 2.39 | 0.362 (0.346) | 7.8 (9.0) | 0.1171 (0.1166) | 1.003 (0.998) | 0.93 (0.94) | 0.980 (0.979) | 0.00 | 1.00 |
| `chains` | 4.69 | 0.362 (0.381) | 13.0 (15.1) | 0.1630 (0.1633) | 0.983 (0.985) | 0.95 | 0.985 | 1.00 | 1.00 |
| `tiny-components` | 3.49 | 0.362 (0.363) | 13.8 (15.6) | 0.1654 (0.1656) | 0.983 (0.984) | 0.95 | 0.985 | 1.00 | 1.00 |
| `geography` | 4.45 (4.46) | 0.442 (0.430) | 9.0 (9.5) | 0.0693 (0.0686) | 1.005 (0.994) | 0.90 (0.89) |  |  |  |
| `nested` | 5.25 | 0.375 (0.384) | 14.2 (16.3) | 0.2341 (0.2345) | 0.978 (0.979) | 0.97 (0.96) | 0.958 | 1.00 | 1.00 |
| `mixing-40` | 5.82 | 0.336 (0.346) | 17.9 (21.2) | 0.3169 (0.3171) | 0.983 (0.984) | 0.96 | 0.930 | 1.00 | 1.00 |
| `equal-amounts` | 7.83 (7.82) | 0.379 (0.375) | 16.7 (19.0) | 0.1707 | 1.000 | 0.95 | 1.000 | 1.00 | 1.00 |
| `wide-amounts` | 2.59 (2.58) | 0.201 (0.185) | 12.8 (15.2) | 0.1114 (0.1115) | 1.022 (1.023) | 0.95 (1.09) | 0.410 (0.403) |  |  |
| `hashed-banks` | 11.41 (11.38) | 0.107 (0.125) | 39.2 (45.6) | 0.1651 (0.1654) | 0.981 (0.983) | 0.93 | 0.983 (0.984) | 1.00 | 1.00 |
| `cross-block` | 5.75 (5.74) | 0.381 (0.380) | 15.3 (17.7) | 0.1648 (0.1649) | 0.983 (0.984) | 0.95 | 0.984 (0.985) | 1.00 | 1.00 |
| `cross-rings` | 5.43 | 0.365 | 14.7 (17.1) | 0.1666 (0.1665) | 0.983 (0.982) | 0.95 | 0.985 | 1.00 | 1.00 |
| `heavy-shapes` | 5.42 | 0.359 (0.367) | 14.6 (17.2) | 0.1666 (0.1668) | 0.981 (0.982) | 0.95 | 0.985 | 1.00 | 1.00 |
| `many-rings` | 5.94 (5.93) | 0.369 (0.360) | 16.8 (19.7) | 0.0398 (0.0404) | 1.028 (1.043) | 1.16 (1.13) | 0.116 (0.117) | 0.45 (0.46) | 1.00 |

At ε = 0.25, with mirrors and at `5e3a1b3`, the worst measured error of the 22 graphs was 0.207. `density-64` then costs 55 bytes a vertex.

Passing `verify` does not mean that the planted clusters were found:

- On `wide-amounts` and `many-rings` the Rand index is low. The second has 200 rings for 100 clusters.
- On `leaves` no ring counts as a cluster, since its leaves join it.
- `verify` does not compare with the textbook method. On `mixing-40` and `nested` an independent checker's textbook run has a median
  conductance of under half of ours, which **breaks** the limit of 2. See methods.

### Public graphs

One run each at `491d4fe`, by the independent checker, with no failed line. The traffic bound's fixed 128 KiB a bank covers
the smallest.

| Graph | Vertices | Measured ε | Bytes a vertex | Mean conductance | `central`'s | Textbook's |
|---|--:|--:|--:|--:|--:|--:|
| email-Eu-core | 986 | 0.335 | 211 | 0.738 | 0.690 | 0.666 |
| Graph Challenge | 50,000 | 0.363 | 21.9 | 0.177 | 0.177 | 0.177 |
| Ethereum (XBlock) | 86,622 | 0.154 | 7.1 | 0.0045 | 0.0048 | 0.00002 |
| com-DBLP | 317,080 | 0.430 | 7.3 | 0.072 | 0.072 | Not run |

On Ethereum at `950c9a1`, about one seed in twenty had a mean conductance of over 1.10 times `central`'s, and the highest was 1.24.

### For analysts

These figures are from version 0.1.0.
With 200 planted rings among 100,000 accounts and k = 100 (`table many-rings`), six fresh seeds put 194 to 200 rings among
the top 200 candidates. Rings with very uneven amounts [fare worse](ring-candidates.md): 141 of 200.

| Shape | Cycle | Fan-in | Fan-out | Scatter-gather |
|---|--:|--:|--:|--:|
| Found, of 300 | 297 | 296 | 297 | 292 |

After 2% more transfers, 99.6% of the stand-in's accounts kept their cluster id, and 97.6% to 99.8% on six of seven smaller
graphs. On long chains, which the new transfers joined up, the [ids gave way](lasting-ids.md) to a far better partition.

The ring search took 3.2% of a round's CPU time and lasting ids 3.3%. Neither has a before-and-after wall time.

### Failover

```sh
bin/crosscut faults
bin/crosscut faults --sweep --count 42 --banks 3 --rate 10000
```

| Measure | Target | Result |
|---|---|---|
| Ingest back after a leader is killed; 40 kills among 220 faults, busy | 3 s | Median 1.24 s, worst 2.01 s |
| The same in the sweep and a steady hail; 28 kills, busy | 3 s | Worst 2.24 s. At a load near 300, one of 23 took 3.91 s. |
| A round that loses a node; 42 faults on 20,000 accounts, with two cores in other use | 1.5 times plus 5 s, or 8.2 s | At most 6.7 s |
| The same at a load near 100 | 9.9 s | **Missed** by three rounds of 40, at 11.1, 11.7 and 13.0 s |
| Disk after ten loads of the same 7.5 million transfers | 1.3 times | 1.09 times on two clusters (68.5 to 74.5 MB), and once 1.21 |
| A round after those; medians of seven, taken alternately, busy | 1.3 times | 2.1 s against 2.2 |

## On separate machines

A *small* machine has one core and 4 GiB, and a *large* one four cores and 16 GiB. "4 + 11" means four machines at each
of nine banks and eleven at the hub. Two of the 45 links were unshaped, and a fixed loop's time varied 2.9-fold among
the machines.

| Target | Result |
|---|---|
| More machines make the stand-in at most 1.5 times slower | Met: 22 s on 30 machines, 14 s on 100 and 18 s on 1,000 |
| The stand-in at 1.7 Mbit/s | Published in 11 of 11 rounds, in 51 to 87 s |
| 33 million accounts on small machines, with a worker killed | Published in 63 and 74 s, against 50 s undisturbed |
| Four times the workers give 2.8 times the speed | **Missed**: 1.5 times, from 76 s to 50 |
| 400 million accounts, under 1 GB sent by each bank | Projected 0.83 to 0.87 GB |
| 400 million accounts, under 15 minutes on 1,000 small machines | Projected about 14 minutes, voters small too. There is little slack, and a first round may take 17. |

### Three sizes

At be80766, on 188 machines (16 + 44) with large voters, and 15 transfers an account. The stand-in's row is from the 100 small ones.

| Accounts | Rounds, s | Bytes an account | Most sent by a bank | Worst error | Mean conductance | ARI | Rings, of 200 |
|---|---|---|---|---|---|---|---|
| 3.3 M | 41, 18, 14, 12 | 15.7 | 5.4 MB | 0.41 | 0.175 | 0.983 | 200 |
| 10 M | 53, 27, 22, 20 | 16.5 | 17 MB | 0.40 | 0.174 | 0.984 | 200 |
| 33 M | 81, 44, 39, 41, 41 | 17.5 | 61 MB | 0.43 | 0.174 | 0.983 | 199 |
| 100 M | 188, 132 | 18.6 | 194 MB | 0.44 | 0.173 | 0.984 | 200 |
| 100 M on 1,000 machines (90 + 190), all computing | 143, 98 | | | | | | |

The error is the worst that any bank measured on its own sample in any round of that size, against a limit of 0.5.
The last three columns, with conductance taken over all 2,000 clusters, are from one exported round of each size. ARI and
rings compare it with the planted clusters. For 33 million it is the round that lost a hub worker, and for 100 million
the last on 1,000 machines. Only the stand-in's size has been checked against a centralized run.

At 100 million accounts, workers peaked at 1.4 to 2.1 GiB on 188 machines and 0.7 to 1.6 on 1,000. A bank's voter kept
2.3 GB on disk.

### Four times the workers

33 million accounts and 500 million transfers at 1ffc316, on small machines only. Workers are counted as machines,
voters included. Of the 47 all hold edges. Of the 188, 176 do: a gateway holds none in so large a team, nor do the
hub's other two voters. All processes were started afresh for each team, and had rehearsed.

| | 47 machines (4 + 11) | 188 machines (16 + 44) | Ratio |
|---|---|---|---|
| First round | 89.5 s | 66.4 s | 1.3 |
| Second | 75.2 s | 50.9 s | 1.5 |
| **Third** | **76.0 s** | **50.0 s** | **1.5** |
| In it, banks build and sparsify | 39.5 s | 25.0 s | 1.6 |
| The last uploads pass the gateway, and the hub merges | 6.1 s | 7.5 s | 0.8 |
| The hub solves | 25.0 s | 12.3 s | 2.0 |
| Labels, refinement and publication | 5.4 s | 5.2 s | 1.0 |
| A bank's mean worker works for | 20.5 s | 8.1 s | 2.5 |
| The slowest of them | 31.4 s | 18.4 s | 1.7 |
| A bank's worker sends | 355 MB | 160 MB | 2.2 |
| The hub's mean worker works for | 19.6 s | 6.3 s | 3.1 |

Three things hold the ratio down:

- **Gateways.** All uploads pass through one core at the hub. That and the closing stages take 13 s with either team.
- **Uneven machines.** Every superstep waits for the slowest machine, and every round for the slowest bank.
- **Bytes between workers.** Payments that leave a community go anywhere, so a quarter of the share still needs nearly
  half of the traffic.

Each round sent 17.2 or 17.3 bytes an account, and no bank more than 64 MB. The worst measured error was 0.42. A bank took in
its 53 to 61 million transfers in 115 to 162 s, at 9d50976.

| Peak GiB | 47 machines | 188 machines |
|---|---|---|
| A bank's voters | 2.3 to 3.0 | 1.6 to 2.0 |
| A bank's workers | 1.7 to 2.3 | 0.9 to 1.0 |
| The hub's voters | 1.9 to 2.3 | 1.8 |
| The hub's workers | 1.9 to 2.1 | 1.7 to 2.0 |

Every hub node maps 1.5 GiB of heap when it starts, whatever the graph. On 188 machines its gateway had at most
0.9 GiB in use after any of the collector's markings.

### A worker killed

The same 188 machines and commit, where an undisturbed round took 50 s. With 4 + 11, a bank's processes used about
10 GiB together and the hub's 22, against 4 GiB a machine.

| Killed with SIGKILL | At | Published at | Attempts | Bytes |
|---|---|---|---|---|
| A bank's worker, while it sampled | 16 s | 63.4 s | 2 | Under 0.1% more |
| A hub worker, during the solve | 37 s | 73.8 s | 2 | 0.1% more |

The second was exported and compared with the planted clusters: ARI 0.983, all 200 rings, and a mean conductance of 0.174.

### Projection to 400 million accounts

This is arithmetic, at four times the largest size measured. Nothing this large has run. It assumes the 90 + 190 machines
that ran 100 million, but all small, and SSDs at the banks' voters.

| Time | Minutes | From |
|---|---|---|
| The round with large voters | 7 | Four times 98 s, as if nothing were a fixed cost, plus 7% for more bytes an account. From 33 to 100 million, a second round grew 3.0 times. |
| A bank's gateway on one core | 3 | The slowest round of one such voter at full size |
| Its working files | 1.5 | 16 GB read in order, at an assumed 200 MB/s |
| The hub's gateway on one core | 2.5 | 7.5 GB in and out, at 20 ms a megabyte |
| **A nightly round** | **14** | The sum, which counts the gateways' work twice: the first row includes it on four cores |
| A first round | Up to 17 | Four times the 45 s more that it took at 100 million, before small nodes rehearsed |

| Bytes and memory | Projection | From |
|---|---|---|
| Bytes in all | 8 GB | 15.7, 16.5, 17.5 and 18.6 an account; about 20 if that trend holds |
| Sent by a bank | 0.83 to 0.87 GB | 1.60, 1.70, 1.82 and 1.94 bytes for each of the graph's accounts, and 5% more for another seed's largest bank; 35 s at 200 Mbit/s |
| A worker | 2 to 3 GiB | It has fewer accounts than at 100 million on 188 machines, but a few arrays follow the whole graph |
| A bank's voter | 3.3 GiB | Measured at full size, with the other sites scripted. Account ids must end in digits; others need a larger machine. |
| The hub's gateway | 2 GiB of its heap's 3 | At most 0.75 for retries and about 0.5 for the coarse graph, with first 0.4 of uploads in transit and then 0.6 of labels. Not measured at this size. |

At 100 million accounts, five times the machines took only a quarter off the time, so more would gain little. What does
not shrink with workers:

- **A bank's dictionary**, which each of its voters holds.
- **Gateways' time.** A bank's does all that needs names, and the hub's relays every upload.
- **An audit** is one array of 2 GiB, which ends `--audit` at about 120 million accounts.
- **Teams.** A bank uses at most 256 workers. The largest teams run had 90 at a bank and 190 at the hub.

### Sizing

For nine banks of equal size and 15 pairs an account. Workers are small, and voters count as workers.

| Accounts | Machines a bank | At the hub | Voters | A nightly round | Commit |
|---|---|---|---|---|---|
| 3.3 M | 3 | 3 | Small | 22 s | be80766 |
| 10 M | 16 | 44 | Large | 22 s | be80766 |
| 33 M | 4 | 11 | Small | 76 s | 1ffc316 |
| 33 M | 16 | 44 | Small | 50 s | 1ffc316 |
| 33 M | 16 | 44 | Large | 40 s | be80766 |
| 100 M | 16 | 44 | Large | 2.2 min | be80766 |
| 400 M | 90 | 190 | Small | 14 min | Projected |
| 400 M | 90 | 190 | Large | 7 min | Projected |

Allow a bank one small worker for each million of its accounts, the hub one for each 3 million of all, and each a
spare. Beside 16 or more workers, only one voter joins the team and it holds no edges, which small voters need
at 400 million accounts. If any machines can have more cores, give them to the voters: it took a fifth off a round.
Prefer a few large machines of equal speed to many small ones: threads share memory, and workers must exchange it.

### Power cuts and partitions

The fault test ran on 30 of these machines, with 29.4 million transfers at
60,000 a second, half of them to one bank. Its 17 faults included power cuts of two whole banks and of the whole
hub, which dropped unsynced writes, and partitions between sites, inside sites and between two banks only.

Every check of all nine promises held, with seed 116042. 52 rounds were published, and five were refused for an
unreachable site.

| Fault | Until all of the site's voters were ready | Reads of the latest clustering meanwhile |
|---|---|---|
| Power cut of one voter (six) | 12 to 30 s from its start | It served, or passed reads to a peer, after 12 to 17 s. None got 503. |
| Power cut of a whole site (three) | 13 to 27 s from its start | No answer or 503 for 14 to 29 s from the cut, until the site had a leader that had replayed its log |
| Partition (eight) | 0.2 to 6.4 s from its end | Served throughout |

| Measure | Target | Result |
|---|---|---|
| Pause in ingest when the busy bank's leader lost power, and when it was cut off | 3 s | 2.1 and 1.9 s |
| Round that lost one voter (six) | 10.8 s, from 3.8 s undisturbed | Five took at most 10.4 s. One **missed**, at 15.3 s; it was also the first on a hub voter that had just restarted. |
| Last read without the stale mark after a site became unreachable | 10 s | 6.3 s |

About 10 s of each restart is the JVM starting on one core, and these machines' speeds differ by a factor of up to three.

### One voter at full size

These figures are for a ninth of 400 million accounts, and for half of that, with ids of 12 characters and 2.3 pairs an
account. Voters were told that they had one core. The other banks and the hub were scripted, and at full size so was
the workers' sampling. The machine was overloaded with other work, so times are upper bounds.
The [journal](voters.md) has the method.

| | Full size | Half |
|---|---|---|
| Own and foreign accounts | 44 and 58 million | 22 and 29 million |
| Voters, each one's heap, and workers | 1, 3 GiB, 6 | 3, 1.5 GiB, 16 |
| Mirrors | 0.1% late | None |
| Load | 161 million rows in 153 s | 51 million in 67 s |
| Live heap when idle | 1.35 GiB | |
| Most resident, without mapped files | 3.3 GiB | 1.7 GiB |
| A round | 106 to 172 s | 69 and 77 s |
| `spill/` | 2.9 GB at most; 4.4 GB written and about 16 read | |
| From a restart to the first look-up | 17 to 34 s | |

That machine's page cache held all the files. One with 4 GiB would read the 16 GB from its disk, so give voters solid-state disks.
A heap of 3 GiB is not enough for such a bank in these cases:

- It has fewer than 16 workers, so that the other voters take a share of the edges.
- Its ids do not end in digits, as with UUIDs and hashes.
- The round is audited or has groups, which keep whole arrays at rank 0.
- Millions of its accounts are known only to their payers, so that their ids are sent to it in each round.

## Figures of 0.5 and 0.6

These stood in the manual until 0.7. Unless stated otherwise, they are medians of three runs on one virtual machine with 32 AMD EPYC cores.

### The round

| | 0.5.0 | 0.4.0 |
|---|--:|--:|
| A later round | 5.9 s | 5.4 s |
| The first round | 7.2 s | 6.5 s |
| CPU seconds of a later round | 97 | 99 |
| Loading | 21.6 s | 18.4 s |
| Peak memory of all processes | 12.0 GiB | 14.7 GiB |
| Traffic, in bytes an account | 15.1 | 15.8 |
| The whole of `crosscut run` | 38 s | 52 s |
| One later round with uneven banks, merchants and UUIDs | 11.6 s | 13.6 s |

The releases [ran alternately](beside-the-last-release.md). In 0.6 a round [takes under 1 s more](bugs/cost-of-the-fixes-to-0-5.md#with-all-fixes), loading a fifth more, and traffic is 1.5% higher. `run` had an independent generator's graph, on which the adjusted Rand index is 0.995, and no slow links.

At ten times the size, [30 nightly rounds](bugs/thirty-large-rounds.md) of 0.6 took 34 to 50 s each. One of 0.5 needed 21 GiB.

Flows added 12% to four warm rounds' CPU. In one run, `promote` and the next round took 19 s together.

### When most pairs cross banks

Traffic is higher where customers choose their bank freely, and it then also grows with the transfers. These are single later rounds with `--wan` and k = 200, on eight busy cores.

```sh
crosscut generate crossing --accounts 200000 --transfers 3120000 --mixing 0.15 --seed 7
```

| Further options | Pairs that cross | Bytes an account | Share of the bound |
|---|--:|--:|--:|
| None | 14% | 14 | 18% |
| `--free-choice 0.85` | 87% | 33 | 43% |
| The same, with 9,200,000 transfers | 87% | 42 | 55% |
| `--banks 48 --zipf 1 --free-choice 1` | 92% | 59 | 58% |

### The hub alone

```sh
CROSSCUT_OPTS=-Xmx34g crosscut bench hub --accounts 400000000 --nodes 5 --seed 1
```

This runs a full-size hub in one process on made-up uploads, and prints each stage's cost. It needs 18 GB in `TMPDIR`.
One run, with 2.1 billion edges, took 927 CPU seconds, of which the solver had 383.

### Ingest and look-ups

```sh
crosscut bench stream --seconds 10
crosscut bench bulk --accounts 1000000
crosscut feed DIR --accounts 4000000 --transfers 300000000 --only bank0 --transaction-ids --day 2027-01-07
```

The first sends 60,000 transfers and 200 look-ups a second to the stand-in. The second loads a file without ids into one bank with three voters.
The third streams rows with ids, and ran once, on four cores with its bank's only voter, while [a script](table-of-names.md#the-thread-that-applies) kept most ids out of the page cache. The first two last ran at commits `434e2426` and `6d63e4b0`.

| Command | Measure | Result |
|---|---|--:|
| `stream` | Acknowledgment between rounds, p99 | 13 ms |
| `stream` | Acknowledgment during rounds, p99 | 17 ms |
| `stream` | Look-up during rounds, p99 | 9 ms |
| `stream` | The slowest acknowledgment when a leader dies | 1.2 s |
| `bulk` | Transfers a second | 430,000 |
| `feed` | Owned transfers a second, beside their mirrors | 455,000 |
| `feed --rate 13400` | Acknowledgment afterwards, p99 of each 10 s but the first | 11 to 23 ms |

### Thirty nights

```sh
crosscut bench nights --accounts 200000 --k 100 --nodes 3
```

This runs 30 nights with a window of seven days, and replaces 5% of the accounts each night.
Once the window is full, a round's time, a voter's account ids and its open files [stay level](ids-that-leave.md#thirty-nights).

### Topics and formats

Each figure is of one run, start included, with all processes on three busy cores.

| `consume --once` of 0.5 over TLS, into three voters. It now takes about 40% more CPU time. | Records | Records a second |
|---|--:|--:|
| JSON with ids, one partition | 3,000,000 | 80,000 |
| JSON with ids, six partitions | 3,000,000 | 93,000 |
| CSV without ids, six partitions | 3,000,000 | 172,000 |
| JSON, of which the bank refuses 1% | 200,000 | 7,400 |

For a million transfers with ids that a lone voter already has, `ingest` takes 7.5 s from CSV, 8.5 s from Parquet, and 10.5 s from ISO 20022.

## The stand-in in 0.7, beside 0.6

`crosscut bench round --nights 1 --seed 6421`, 6ddab9b1 and 1da92b30 in turn. The host made 0.6's first two runs wait most, so only the third pair is even. At this size repairs were rare, and little was to be gained.

| | 0.6 | 0.7 |
|---|--:|--:|
| Loading, s | 32.2, 40.5, 26.0 | 30.1, 28.8, 27.5 |
| First round, s | 13.0, 8.5, 7.8 | 8.0, 7.9, 7.2 |
| Later round, s | 8.4, 7.2, 6.7 | 6.5, 6.2, 6.0 |
| Its CPU s | 116, 106, 102 | 107, 102, 98 |
| Its bytes an account | 15.3 | 15.5 |

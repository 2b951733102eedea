# Tests in lanes

**Problem.** All tests took 23 to 81 minutes on 32 cores, and some failed by chance. Maven ran 19 modules in series, each on four forks, and linted before it tested.
Every test cluster sized itself for the whole machine, so the four starved each other while they judged real deadlines.

**Design.** `bin/check` compiles once. The lint and each test class are then jobs in one queue, longest first. Each gets a new JVM on cores of its own, which its nodes inherit.
A class is found by its source, so one that the launcher does not see fails, as does one that crashes or hangs.

| Run, on 32 virtual cores of an AMD EPYC | Minutes | Tests |
|---|--:|--:|
| Beside other work that filled about 14 cores (06571147) | 20.0 | 2,997 |
| Alone, in a fresh clone (1fd9c68b) | 15.2 | 3,037 |

Two tests failed in the first run, and both were out of date. None failed in the second, which took at most 30 GB. **It misses the aim of 15 minutes by 10 s.**
A fifth of the cores stood idle in it, inside lanes. The whole has not run on two cores in this form.

## What bounds it

I expected cluster tests mostly to wait. They do not: all tests take about 20,000 CPU seconds, which is 10 minutes of 32 cores.
A class with a cluster keeps two to three cores busy, mostly by starting JVMs. So lanes are as narrow as a class can fill:

| Cores | For |
|--:|---|
| 2 | Tests in one process, and clusters that mostly wait |
| 3 | Other clusters |
| 4 | The fault runs, the largest clusters, the log's tests with their elections of 200 ms, and any new class |
| 8 | One fault run and `BackgroundTest`, since nodes rehearse and schedule differently from eight cores on |

| Option | Result |
|---|---|
| Maven's `-T` | Not built. `cli` would wait for `lab`'s tests, and forks cannot be pinned. |
| An archive of loaded classes for the nodes | 59 CPU seconds for 72 in a test that does little but start nodes, and by estimate 9% of all. It needs a training run and a dump, and nodes would start unlike a user's. Not kept. |
| The engine's limits on inlining in tests' JVMs | From no gain to 20% in three classes, one run each. Not kept. |
| Only the first compiler there | Half the CPU in three short classes, but three longer ones did not end in a minute. Not kept. |
| Splitting classes | The fault test's five runs are five classes. The longest class now takes a third of the whole run, so the rest stay: each part would start its own cluster. |

All jobs began as one session. Linux shares cores out by session, and each node has its own, so a test's clients weighed far less than one of its nodes. Each job is now a session too.

## A round starved beside any busy process

The fault test twice called a first round hung that was only starved. That was the product's fault. A round's threads ran in `SCHED_IDLE`, or at nice 19 below eight cores,
so anything else in their scheduling group came first: the node's compilers, its clients' calls, or a neighbour in the same container.

They are now in `SCHED_BATCH` at nice 5, which leaves them a quarter of a contested core. They keep the [long time slice](latency.md#once-the-leader-only-serves), which is what lets clients go first.
A later round of 30,000 accounts at two banks, with one busy loop a core in the nodes' session, one run each:

| Seconds | Alone | Beside the loops |
|---|--:|--:|
| 8 cores, idle class | 3.3 | Not done after 60 |
| **8 cores, nice 5** | 3.2 | 7.7 |
| 4 cores, nice 19 | 5.7 | 16.0 |
| **4 cores, nice 5** | 5.9 | 9.4 |

What this costs in latency is not measured. The batch class at nice 19 had added 1.5 ms to both p99s, in one run. Merges of the ledger share the change. `BackgroundTest` pins the class and the priority.

## Other causes of chance failures

| Test | Cause | Fix |
|---|---|---|
| Any cluster that stops nodes | A block of ports is held only while its nodes run, and a dozen clusters draw from 112. That is by arithmetic; I saw no such failure. | Under `bin/check` they take blocks in turn, so one comes round only after minutes. |
| `SeparateSites`, the Kafka broker | They probed ports, and took them later. | `Ports` claims a block first, and holds it. |
| `RecoveryTest`, in the first run of lanes | It asked for a checkpoint every 2 ms until the log was empty. The last request stayed open, and could empty the log that the test then meant to damage. That is from reading. | It asks again only after 2 s. |
| `StalledRoundsTest` | A small round may call only the first voter, and the test cuts off a follower. It also polled for a stage that passes. | The first voter is made a follower, and the next stage is held. |
| `WorkersTest` | A starved node seems down after 3 s, which uses up its site's only spare. | Cores of its own. The 3 s stay. |

No deadline, seed or assertion changed. `GrowthTest` still takes a still disk for a compacted one, since no node tells of its checkpoints, but it [looks eight times](bugs/still-disk-is-not-compacted.md).

## Details that the manual leaves out

- `testing/costs.txt` gives each test class its cores, and its seconds, by which the longest go first. A new class needs no line there; `target/check/costs.txt` has the last run's.

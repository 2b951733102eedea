# Computing in a process of its own

## The problem

Ranks ran in the JVM that holds a site's log. A round's collections paused its clients: at full size, 29% of ten-second spans had an acknowledgment p99 over 25 ms.
And a full heap ends a JVM, so [a class loader](bugs/a-round-kills-voters.md) rewrote every array allocation to ask first. That knew G1's regions, turned class sharing off, and could not see inside libraries.
That page had rejected a second process because memory would have to be split beforehand. Since account ids [went to disk](bins.md), a voter's heap is small, and there is nothing to split.

## Options

| Option | Verdict |
|---|---|
| The child is a whole worker, with the node's keys and a port of its own | Not built. Every deployment would need a new port in its settings and firewall. Renewed keys and retired nodes would be watched twice, and each child would pay for TLS at its start. |
| The same, with the node splicing connections through to it | Not built. It saves the port, and nothing else. |
| **A thin child, whose every call goes through the node** | Chosen. It has no keys. Pausing or cutting off the node does the same to its ranks, so no rule for failures changed. |
| Standard input and output as the pipe | The JVM writes its own warnings and logs to both of its outputs |
| A socket file | Its path may have 108 bytes, and a temporary folder may not exist. So it is one loopback connection, with a secret, whose port closes at once. |

The thin child's danger is that data still crosses the voter's heap. Three things bound that.

- A message between ranks is cut into pieces of 1 MiB in the engine. The mesh already held only so many unread bytes.
- Eight calls to voters are answered at a time.
- A seat kept all that it had sent to other sites, for a new leader. With 77 ranks that was 2% of a heap; with one it is the whole upload, near 1 GB. All but 4 MiB now wait on disk.

## What went with it

- The class loader, and the counting of small objects and of gaps in regions. Ten places in the node that allocate by the size of a clustering or a message now ask for themselves.
- The second try after a narrow miss. It was for peaks that depended on the voter's other work.
- Filling a heap ahead of a round. It moved page faults out of the timed part, and saved none.
- Workers' copies of the ledger. The usual rank now reads from the voter on its own machine.

A rank that ignores its halt for 10 s is now killed, which a thread could not be.

## Advice on memory

A refusal asked for twice an estimate from before the round, plus five copies of every id, and once advised 150 GiB where 96 did. A rank now says what it expects as it learns the true sizes, and the advice is 15% more.
What a team has outgrown is kept as a multiple of the estimate. It used to be divided by the number of ranks, which is wrong for a bank, whose ranks each hold all accounts.

## The compiler

With the round gone, the node's JVM could be tuned for itself. CPU seconds until ten nodes were ready, one run each, at a load of about 95 on 32 cores:

| Options | All | In the compilers, by the end of a small round |
|---|--:|--:|
| The usual thresholds | 106 | 98 |
| Two compiler threads | 61 | 53 |
| **Thresholds of the optimizing compiler 10 to 20 times as high** | 51 | 26 |
| No optimizing compiler | 44 | 21 |

**A trap.** AES-GCM uses the processor's instructions only from optimized callers, and a call is a 16 kB record. With the higher thresholds a follower decrypted its first gigabyte at 200 MB/s, a sixth of its work in a load.
The cipher and digest packages now have their own low thresholds.

The JDK's ahead-of-time cache can serve a node now that it has no incubator module. It took one start from 5.6 to 4.4 CPU seconds, for 60 MB and 7 s of recording, so it is not used.

### Two faults in it

55 of 67 rounds of one test died in the solver, all but the first few, on edges whose ends and weight were zero. The code copied a list of three numbers into a longer one.
It passed with that method kept from the optimizing compiler, with escape analysis off, and with only the removal of small arrays off. It still failed without vector loops, without AVX-512, and without
`ReduceAllocationMerges`, which was our first suspect. So Temurin 25.0.3 reads zeros from an array that it has optimized away.

Zeros elsewhere might not crash anything. So every JVM of the product and its tests now has `-XX:EliminateAllocationArraySizeLimit=0`.

Twice, in thousands of rounds, `RowFile` found a local variable null that it had just used. It held one of two new buffers. That fits the open JDK-8385993, so `ReduceAllocationMerges` is off too. We could not reproduce it, so that cure is unproved.

### A cold engine

`run` has one round, in ten fresh engines on one machine. Each bank's makes about 1,650 optimized compilations, and waits for them in code that counts every branch. Seconds of that round on the stand-in,
on a quiet machine with 32 cores, one run each unless two are given. All but the first three rows have four threads an engine.

| Options | Round |
|---|--:|
| As in 0.4 | 22.7, 20.6 |
| The usual speculation | 26.3 |
| High thresholds, as in the node | 41.2 |
| Four threads | 20.0 |
| High thresholds | 24.2, 25.7 |
| No branch counts, and the usual speculation | 19.1 |
| No unrolling | 17.9 |
| No first compiler | 15.6 |
| **Less inlining** | 15.7 |

I expected fewer threads to matter most, since they fight over those counters. They hardly did, so there is no such limit. Eight combinations of the last three rows, with fewer loop optimizations, another collector or
blocking compilation, then took 17.0 to 20.3 s on a noisier host, where less inlining alone took 17.5. So no option is left to find. With less inlining, warm rounds cost 118, 114 and 115 CPU seconds, against 120, 112 and 108.

What would end this cost is compiling once for all nine banks, by one engine that a temporary cluster's nodes share. That was not built, since `run` would then stop being a small copy of a deployment.

## On a quiet machine

Release 0.4 and the streamed round, alternately, on 32 cores. The host was short of CPU in the first pair, and in 0.4's second run. Each run was `run` on the stand-in, and then `bench round --nights 1 --seed 5309`.

| | 0.4 | Streamed, with engines |
|---|---|---|
| `run`, s | 62.5, 50.8, 42.2 | 45.3, 38.0, 37.7 |
| Its start; load; round, in the last run | 12.7; 17.1; 5.3 | 6.7; 9.5; 17.9 |
| Start, CPU s | 388, 407, 336 | 126, 116, 117 |
| Load, s; CPU s | 23.7, 18.9, 17.6; 525, 450, 425 | 24.8, 23.3, 22.7; 575, 596, 561 |
| First round, s; CPU s | 9.8, 6.6, 6.2; 167, 129, 129 | 8.4, 7.5, 7.4; 140, 131, 129 |
| Later round, s; CPU s | 7.5, 5.9, 5.2; 120, 105, 91 | 7.3, 6.4, 6.5; 119, 105, 103 |
| Peak GiB | 14.6, 14.5, 14.4 | 13.0, 13.0, 13.1 |

So at this size streaming has saved no time and little memory, against aims of 20 CPU seconds and a third. In the quietest pair a later round is a quarter slower.
In a fourth round on a crowded machine the banks' engines took 54 CPU seconds, their nodes 25 and the hub 16. The nodes' part had no peak: many small calls, and a leader's loop that wakes for each.
Nine bank nodes held 7.4 GiB after a load, and their engines 4.5.

**Tests.** `EngineTest` on a real child, `OutgrownRoundTest`, `AdviceTest`, `StalledRoundsTest` and `RoomTest`. `OutgrownRoundTest` needed a larger k, since the old one now fits its 144 MiB.

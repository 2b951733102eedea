# Tests that failed on two cores

**Found by** a run of `bin/check` held to two cores. All three cases of `FaultRunTest` failed, with rounds of about 100 s, and so did one of `PorterTest`.
All figures here are single runs on two cores of a machine whose other 30 were busy, so they vary with that work.

## The fault test

I expected a thread that spins, or a watch that takes slow for dead, and found neither. The test's 14 processes and their clients fill two cores in 0.3 too.
A round gets what is left over, so a little more idle work slows it by much. Its cluster and load with no faults, under a sampling profiler:

| | 0.3 | `0363175b` |
|---|--:|--:|
| CPU-seconds until 13 nodes are ready | 92 | 132 |
| First and second round, s | 26, 9 | 61, 16 |
| Share of the nodes' CPU under load: key files | 2.4% | 5.5% |
| The same: probes of disks and the jury's diary | 0.3% | 2.3% |

**Cause, in part.** To notice a key that had changed alone, every node parsed its key files and made and checked a signature each second.
The rest is spread thin: more classes to load, their weaving (0.4 CPU-seconds a node), and the probes, which guard promises and stay.

**Fix.** A node compares the files' bytes with those that it last found fit, and proves them only if they differ. Unfit files are still tried each second,
since a certificate may become valid. `KeyFoldersTest.aKeyIsProvenAgainOnlyWhenItsFilesChange` fails without it. The files' share is now 0.5%.

**This is not shown to be why the test failed.** The quick faults passed on `0363175b` without the fix, in 343 s against 287 s in 0.3.
With it the other two cases passed in 546 s, and all three on `3578fa86` in 792 s. No run of mine failed.
Two cores leave little slack: a restart takes 45 to 70 s when five nodes start at once,
and the test allows 120.

## `PorterTest`

**Cause.** The test was wrong. Porters take only from a backlog of 3 MB, and the test relied on queueing its parts faster than a link of 400 Mbps sends them.
On two cores it often did not, and the leader rightly took up to all 40 MB: 4 of 12 runs failed.

**Fix.** The two tests that need a porter to take a share hold the upload by its allowance until all is queued. Their assertions are the same. In 15 runs no voter took under 8.5 MB, where 4 are demanded.

# Temporary files in spare memory

**The problem.** On real voters of 16 GiB, a full-size bank's round waited for its disk. `names` and `read` kept 1.5 and 2.5 of four cores busy, and the kernel wrote 200 to 600 MB/s.
A bank makes 18 GB of temporary files before it samples: rows, unsorted tiles and sorted ones. At most 7.6 GB exist at once, and most live for seconds, yet all were written out.
Later the engine had committed 8.2 GB of heap, which left about 5 GB of cache, so each pass read the share from the disk again. Our own machine has 125 GB, and had shown none of this.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Tell operators to raise the kernel's limit on dirty pages | It is no default, and delays the log's syncs |
| Rows of 6 bytes a pair, not 8 | Saves 1.4 GB of the 18 |
| Blocks in the Java heap | A large array cannot wait for them to be written out, so a round that fits would run out of heap |
| **Native blocks of 2 MiB, lent while the heap leaves room** | Chosen. They count against the engine's limit, so no machine needs more memory than before. |

Loans reach five sixths of the heap's limit, less what the heap has committed. Ten times a second the newest are called in if that has shrunk. On a local cluster the engines divide the limit,
and on Linux nothing is lent that would leave less than 15% of the machine available. That second bound came from a review: cached pages could be evicted, and these cannot.

**The heap had to shrink.** An engine's never did, to spare the next round its page faults. But G1 commits about twice what is live, so a second round began with 7.2 GB committed, and sent 3.6 GB of its
5.8 GB of rows to the disk, where a first sent none while it read. `-XX:GCTimeRatio=4` changed little (2.9 GB). So once a loan has been denied, a bank collects and shrinks its heap before a round, and before and after it samples.
On a bank of an eighth of the size, that took the heap at the close from 1.6 GB to 0.8. The map from ids to vertices, 0.4 GB at full size, waits on the disk while the bank samples.

## What it gains

Two full-size rounds with the limit of a voter's heap, without the sampler and before the heap shrank, handed the kernel 19 to 22 GB of temporary files, of about 42. **Its own gain in wall time was not measured.** On real voters, together with [other changes](cheaper-share.md), `refine` fell from 23 s to 8, and `read` hardly at all.

It saves no CPU. System calls go, but fresh pages still cost 3% of the stages beside the sampler, and each freed block stops every thread for a moment, which cost about 2% more on a crowded machine.
On those voters fresh pages cost a bank 16 CPU seconds a round. Loans have no huge pages, which is the next thing to try.

**Tests.** `MemorySpillTest` moves the limit while threads read and write, and breaks the file under a loan.

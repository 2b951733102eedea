# The nodes' JVM: memory and start-up

All figures are from a shared 32-core machine at load 55 to 135, so wall times mean little and CPU
seconds are inflated by shared cores. Each is one run.

## Memory

The stand-in must fit 16 GiB for all processes together. I expected to need a heap limit for each node,
which is awkward: one bank may hold half the volume, and a limit that suits the stand-in would refuse a
larger graph on a machine with room for it.

The collector's log showed that no limit was needed. A bank's heap after a collection was 60 MB at rest
and 300 to 500 MB in a round, while G1 had grown it to 1.1 to 1.5 GB, nearly all young space. Resident
memory of the ten nodes and the link process, sampled every 50 ms, through ingest and two rounds:

| Options | Ingest peak | Round peaks | Round CPU-s |
|---|---|---|---|
| G1, defaults | 14.1 GiB | 19.7, 18.0 | 221, 196 |
| **G1, 256 MB young, 8 MB regions, slow to grow** | 7.3 | **12.1, 12.5** | 236, 185 |
| Parallel, 256 MB young | 8.9 | 26.6, 26.8 | 244, 178 |

A round allocates few objects but large arrays. G1 frees those at the next young collection. The parallel
collector puts them in the old space and leaves them there until it is full. So G1 stays, with a small
young space and no limit short of 75% of the machine. The CPU cost is within the noise.

On a 125 GiB machine that 75% also turned off compressed pointers and chose 32 MB regions, and ten idle
nodes held 3.9 GiB instead of 3.2. Local nodes now ask for compressed pointers. Thirty idle nodes on two
cores hold 7.3 GiB.

## Page faults

Three rounds on the same data and the same processes took 10.6, 6.6 and 8.9 s, and the hub's merge 2.1, 0.3 and 2.2.
The slow ones had no more user time. They had 5 to 26 s more in the kernel, and young pauses of 70 ms where 3 was usual.
The collector's log showed the hub's heap going from 100 MB to 1.7 GB and back in every round, and shrinking and growing
again five times on the way. This virtual machine hands freed pages back to its host after two seconds, so a page that is
touched again costs about 2 s a gigabyte. The fast round had happened on pages that were not handed back yet.

I had dismissed page faults once, because a fixed heap did not help a JVM whose code was cold. Both costs were there, and
the larger hid the smaller.

The stand-in on ten processes, one run each, with other work on the machine at a lower priority:

| Heap | Rounds, s | Kernel CPU-s in the first | Peak GiB |
|---|---|--:|--:|
| Shrinks to 30% free, and is collected after a round | 10.6, 6.6, 8.9 | 26 | 14.6 |
| Never shrinks, and grows only when full | 10.8, 7.1, 6.5 | 17 | 14.2 |
| **The same, and filled ahead to the size that the graph suggests** | **6.6, 6.1** | 8 | 14.3 |

Not shrinking had lost before, at 18 GiB, because G1 also grows a heap to spend less time collecting. With that turned off,
the sum of the nodes' high-water marks is no more than the old peak.

`-Xms` with `AlwaysPreTouch` does the same, and suits an operator who knows the size. A default cannot know it, and Java
cannot raise `-Xms` while it runs. So a bank's voter watches its ledger and fills its heap as that grows, and the hub's
leader does so while it waits for the uploads. Once those came within 2 s that was too late, and a first merge took 0.5 s for
0.25, so a hub node with cores to spare now maps 1.5 GiB as it starts. This is work moved out of a first round, about 5 CPU-seconds for nine banks,
and it is counted in the ingest.

## Start-up

Ten idle nodes took over 100 CPU-seconds to start, which alone breaks a 30 s demo on two cores. I guessed
class loading, and built a training run for the JDK's ahead-of-time cache: a whole cluster and the
commands in one JVM (`b0d1b44`, since removed).

| Ten nodes until ready | CPU-s, seeing 32 cores | Seeing 2 |
|---|---|---|
| Plain | 102 | 68 |
| Cache | 91 | |
| Cache, two compiler threads | 54 | |
| Cache, C1 only | 39 | |
| No Vector API module, C1 only | | 38 |
| No Vector API module, cache | | 29 |
| No Vector API module, cache, C1 only | | 26 |

The guess was wrong. The compiler's log showed C2 working on code that runs only at the start: locale
parsing, method handles and elliptic curves. And an incubator module disables the cache's linked classes,
which is where its gain lies, so it saves real nodes a tenth. It would save the demo's nodes about 12
CPU-seconds, but recording it took 20 to 24 s and 70 MB for each build. A new user would wait longer in
all, so it went.

What stayed is `--small`: banks run on C1 with the scalar kernels. Start, ingest and a round of the demo's
graph cost 65 CPU-seconds instead of 107. The hub keeps C2, because `textbook` is heavy even on a small
graph. The first try failed in the hub for another reason: its dense algebra had no scalar form then.

`demo` took 15 s on all cores. Held to two that other work was also using, it took 40 s and 76
CPU-seconds, which misses 30 s. Two idle cores were not measured.

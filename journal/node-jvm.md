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

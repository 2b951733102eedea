# The stand-in became slower

The aim was a round on the stand-in no slower than at `dc584d3`, and a third of Leiden's time. **Both were missed for a first round**, which takes 1.12 times as long as
at `dc584d3` and 0.49 of Leiden's time. A later night is level with `dc584d3`. Loading became slower too. The first round [had been 1.4 times](#earlier-14-times-as-long).

## The final runs

`crosscut bench round --nights 1` on a 32-core AMD EPYC virtual machine that ran nothing else, in the order run. Seconds, then CPU seconds.

| Commit | Seed | Start, CPU | Load | First round | Later night | Peak GiB | Bytes an account |
|---|--:|--:|--:|--:|--:|--:|--:|
| `9bc4afe` | 222608 | 151 | 25.6, 316 | 14.84, 276 | 9.00, 198 | 20.6 | 15.03 |
| `dc584d3` | 911956 | 279 | 11.1, 265 | 4.93, 93 | 4.45, 82 | 13.1 | 15.33 |
| `2faa10e8` | 611293 | 339 | 14.1, 338 | 5.65, 114 | 4.79, 92 | 13.2 | 15.54 |
| `9bc4afe` | 825434 | 126 | 17.4, 261 | 11.48, 265 | 8.90, 193 | 19.7 | 15.08 |
| `dc584d3` | 459306 | 291 | 10.8, 265 | 4.82, 93 | 4.72, 86 | 13.1 | 15.33 |
| `2faa10e8` | 415925 | 326 | 15.1, 354 | 5.41, 113 | 4.64, 89 | 13.6 | 15.53 |
| `9bc4afe` | 349215 | 111 | 15.3, 236 | 10.12, 230 | 8.42, 183 | 19.8 | 14.99 |
| `dc584d3` | 465077 | 269 | 10.0, 248 | 4.54, 88 | 4.83, 79 | 13.5 | 15.33 |
| `2faa10e8` | 597197 | 290 | 15.0, 367 | 5.42, 109 | 4.51, 85 | 13.4 | 15.53 |

| Medians of the first round, s | `dc584d3` | `2faa10e8` |
|---|--:|--:|
| Banks, up to their uploads | 2.63 | 3.25 |
| The hub, from `merge` to `labels` | 1.05 | 0.89 |
| `refine at banks` | 0.36 | 0.51 |

With the start and the load counted, a first round costs 791 CPU seconds, against 637 at `dc584d3` and 652 at the baseline. Loading a night's million transfers takes 1.1 s, where it took 0.2 to 0.3.

After each run of `2faa10e8` came `crosscut run --wan`, Leiden and power, on one graph from the independent generator (seed 32259). The peers' matrix was built from
that generator's arrays, with the vertices in the order that its files give.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Crosscut's round | 5.36 | 5.10 | 5.27 |
| Leiden | 10.66 | 10.22 | 11.96 |
| Power | 40.45 | 40.16 | 39.91 |

A third of Leiden would be 3.6 s. The links' latency is about 1.3 s and the hub 0.9, which would leave 1.4 s for the banks' 3 s of work.

The independent checker ran on seed 7741, at `6567a596` and again at `2faa10e8`, without its two reference clusterings, so Quality was not judged. Its other nine checks passed, with the same
clustering figures both times: Rand index 0.995, 199 of 200 rings, error 0.387, 5.25 edges an account, mean conductance 0.180 and worst 0.233. Bytes an account were 15.1, and 15.3 in the second run, whose round took 42 s on an overloaded machine.

### Ingest

`bench bulk --accounts 1000000` and `bench stream --seconds 10`, alternately, on fresh seeds. `6567a596` differs from the final code only in when the solver sketches.

| | `dc584d3` | `6567a596` |
|---|---|---|
| Bulk load, million transfers a second | 1.17, 1.71, 1.62 | **1.12, 1.22, 1.16** |
| Acknowledgment with no round, p99 in ms | 12.0, 11.4, 13.0 | 13.6, 12.9, 12.7 |
| During rounds, p99 | 15.1, 15.3, 16.5 | 16.8, 17.5, 16.5 |
| During rounds, p99.9 | 22.9, 29.7, 24.0 | 24.6, 30.4, 23.3 |
| Look-up with no round, p99 | 6.9, 6.6, 6.9 | 7.1, 7.0, 8.0 |
| During rounds, p99 | 8.3, 8.3, 9.0 | 8.7, 9.4, 10.4 |
| Slowest acknowledgment across a leader's death, s | 1.61, 1.36, 1.15 | 0.93, 1.36, 1.26 |
| The first round under that load, s | 7.59, 6.49, 7.04 | 7.80, 7.88, 7.48 |
| The next, s | 5.95, 5.80, 6.23 | 6.36, 6.39, 6.11 |

Every run's last round held each acknowledged transfer once. I did not trace the slower load. The stand-in still loaded in 11 to 12 s at `a17391a`, so it came after that.

## What a first round still paid

The work for full size had made a later night almost as fast as at `dc584d3`. But a first round took 30 CPU seconds more than a later one, where it had taken 7 more. The
compiler's and collector's logs, cut to that round, and a profile of all nine banks showed why:

- New paths begin at a size that the rehearsal never reaches: [ripples](ripples.md) at 1.5 million entries, and the hub's tiles at 65,536 vertices.
- A bank's heap grew from 616 to 744 MB in mid-round.
- Only a first round searches for blocks, which is about 6 CPU seconds.
- In any round, a ninth of a bank's samples were in serial loops. All nine banks reach those together, and most cores then idle.

Each pair below was run alternately, on a machine of its own. The second pair are those commits' changes on a slightly earlier base.

| Commit | First round, s | Later night, s | CPU s: first, later | Load, s | Peak GiB |
|---|---|---|---|---|--:|
| `dc584d3` | 5.31, 4.82, 4.59 | 4.70, 4.55, 4.37 | 94, 87 | 12.3, 12.0, 10.5 | 13.3 |
| `385c1fe0`, before these changes | 6.70, 5.77, 5.79 | 5.46, 4.56, 4.80 | 121, 92 | 16.5, 14.7, 14.4 | 12.7 |
| `d450fd4e`, with the large rehearsal | 6.18, 5.89, 5.87 | 4.98, 5.11, 5.06 | 120, 96 | 20.5, 18.2, 19.0 | 12.8 |
| `f219f120`, and the young space mapped | 5.73, 5.78, 5.08 | 4.91, 4.88, 4.30 | 116, 92 | 19.6, 18.6, 16.8 | 13.3 |

| Change | Gain | Verdict |
|---|---|---|
| The hub solves a made-up graph of 120,000 vertices four times | A first `regions` takes 0.22 s for 0.40, as on a later night. It costs 3 CPU seconds at the start. | Kept |
| A lone voter maps its young space ahead | About 0.15 s in either round, for 0.5 GiB; close to the host's drift | Kept |
| Three serial loops go on all cores, and a team of one skips the search for owners | A third of the serial samples. Not timed by itself. | Kept |
| The codecs of a rank's brief and ending are built ahead | About 20 ms each in the profile. Not timed by itself. | Kept |
| Each bank rehearses a share of 60,000 accounts (`f562ab6c`) | With the last two, about 5 CPU seconds of the first round, but 4 s and 130 CPU seconds more for the load beside it | Removed |

The large rehearsal had cost only 5 CPU seconds more when run alone, and I expected nine times that. It also ended under two seconds before the round, so on a slower host it would have run beside it.
Rehearsing only the sparsifier on a large graph, as the hub does with its solver, should be far cheaper, but was not tried.

Together the changes took the first round from 1.20 times that of `dc584d3` to 1.12. Those are two series of three runs, and only the hub's gain is clearly outside the spread.

## Earlier: 1.4 times as long

`crosscut bench round --nights 1`: 3.3 million accounts, 50 million transfers, one node a site, fresh
seeds. Each series alternated two commits on a 32-core AMD EPYC virtual machine of its own. Its host
was quiet in the first series, but for the first pair, and busy throughout the third, so compare only
within a series.

| Series | Commit | First round, s | Later night, s | First round, CPU-s | Load, s | Peak GiB |
|---|---|---|---|---|---|---|
| 1 | `dc584d3` | 5.60, 4.55, 4.53 | 4.96, 4.73, 4.30 | 101, 85, 88 | 15.1, 11.0, 10.2 | 13.3, 13.6, 13.1 |
| 1 | `a17391a` | 8.43, 6.50, 6.58 | 6.92, 5.95, 5.94 | 139, 113, 119 | 15.3, 11.3, 11.8 | 12.0, 12.7, 12.2 |
| 2 | `9bc4afe` | 14.67, 10.98, 11.83 | 8.47, 9.66, 8.25 | 268, 253, 262 | 27.7, 16.6, 16.9 | 20.2, 19.8, 21.2 |
| 2 | `dd878fa` | 7.29, 7.64, 7.95 | 6.61, 6.68, 5.93 | 131, 141, 130 | 13.1, 13.6, 13.3 | 12.2, 12.5, 12.0 |
| 3 | `dc584d3` | 7.85, 7.86, 7.77 | 6.96, 7.23, 7.34 | 159, 158, 159 | 19.6, 17.6, 18.1 | 13.4, 13.4, 13.3 |
| 3 | `b543523` | 11.99, 10.58, 8.73 | 10.32, 11.34, 8.64 | 218, 211, 157 | 21.0, 21.4, 20.1 | 12.4, 12.3, 12.2 |

Only `b543523` has the solver's shorter search. Two more runs of `7bcb667`, made to read its logs,
took 7.85 and 7.38 s for the first round. Bytes an account rose from 15.3 to 15.6.

Leiden, `bench bulk` and `bench stream` were started too, but none finished in the time that I gave it,
at either commit. There are no figures for them from those series.

### Where the time went

Medians of the first round, in seconds:

| Stage | Series 1, before | After | Series 3, before | After |
|---|--:|--:|--:|--:|
| Banks, up to their uploads | 2.46 | 3.33 | 4.62 | 6.35 |
| The hub's `eigenvectors`, which now has its search | 0.09 | 0.66 | 0.14 | 0.43 |
| The hub's `refine` and `labels` | 0.16 | 0.42 | 0.28 | 0.52 |
| `refine at banks` | 0.37 | 0.66 | 0.51 | 1.03 |

I expected one cause, such as new code that the rehearsal did not compile, or messages that now pass
through the disk. But later nights are slower too, and a profile of one bank on the same input at both
commits, over three rounds, had 1,502 samples against 1,244, spread thinly:

| Code | More samples, as a share of the old total |
|---|--:|
| The label table in parts, and names hashed by slice | About 9% |
| Forests, prices, weak cuts and local rates | About 6% |
| Exact evidence for rings | About 4% |
| Moving values between vertices and rows | About 2% |
| The relay to the gateway | Under 1% |

Other classes rose or fell by less, and the error probe fell by 3%. Nine banks keep all 32 cores busy,
so this work shows in the round's time. Most of it is what lets a bank's names and labels be divided
among workers, which one node a site does not need. I found no single change worth over a tenth of a
second, and made none.

The share of names and the label table was later [won back](start-of-a-round.md#on-a-team-of-one) on a later night, and half of it in a first round.

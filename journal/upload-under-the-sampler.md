# The upload under the sampler

**Problem.** On [32 machines](thirty-two-machines.md) the slowest bank's link idled for the 41 s of its stage `sample`. Its pages then took about 33 s to arrive, where their bytes need 26, and the hub sorted rows for 12 more.
A repair drew, fitted, measured, sent and merged everything again. The aim was 50 s from the start of that stage to the hub's solver.

**That was missed: it went from 86 s to about 60.** That is 33 for the stage, 17 until the last page and 10 at the hub, on the voters whose hosts took no CPU from them, in one run at 41087b25. Other changes were in it too, and no night with a mend was timed there.

Figures are from one bank alone on four cores, with the generator's payments and peers that echo its own support and classes. At full size it keeps 4.89 edges an account in 0.64 GB, as real banks do.
Most runs have an eighth of that size, with full-size blocks. The machine's load was up to 200, and one build's CPU time varied by a third.

| At full size, before | Draw and top-up | Bridges | Fit | Coding | Measurement |
|---|--:|--:|--:|--:|--:|
| Seconds; CPU seconds | 7.6; 29 | 2.6; 9 | 3.1; 11 | 4.6; 17 | 10.1; 38 |

I had expected idle cores. These steps keep 3.6 to 3.9 busy.

## What leaves when

A sample [only grows](growing-sample.md), and the top-up and the bridges add under 1% of its edges. So the pairs between own accounts, 59% of the bytes, now leave right after the draw. The ghosts' pairs, the additions and all weights follow the fit.

I chose by arithmetic, for the slowest voter, in seconds from the draw's start to the solver's:

| Order | Seconds | Verdict |
|---|--:|---|
| Whole pages after the fit | 62, and 69 as the hub fetched them | Before |
| Far edges first, so that the hub can write rows under the near ones | 53 | Not built |
| The pairs inside tiles early | 54 | Built first (85d2f77a). The link idled again before the fit had ended. |
| **All pairs between own accounts early** | 50 | 11 s of link are left after the fit, which the hub needs anyway to decode and reverse |
| All pairs early | 52 | Not built. The hub can reverse no edge before its weight, which would come later. |
| Far pairs early, their weights after the fit, and near edges last | 47 | Not built. It takes three messages a page and a halo that is known before the rows, and the measurement would end after it. |

The measurement and the hub's rows now end at about the same time. So the hub still waits for a first measurement before it solves.

The hub's four lanes each fetched a quarter of a bank's pages. Pages come in order, so only one lane had work, and it made two calls for each. They now take turns.

| Bytes an account, at an eighth | |
|---|--:|
| Whole pages | 14.030 |
| Two layers | 14.103 |
| **With tight tables of symbols** | 14.051 |

**So the bytes grew by 0.15%.** Other means and contexts for the weights would win back 0.13% at best, by their ideal code lengths. Two layers also take half as much CPU again to code, 8 s at full size, and the hub about a sixth more before its sort.

## Mending

In 50 samples of an eighth the error passed 0.40 six times, and its tail fell by a factor of e for each 0.012. So one full-size sample in about 25 fails, and three nights in ten.
The worst vectors all sat on two to six neighbours, most with a heavy pair among them.

They all erred upward, so I tried to make repairs rare by leaning the fit further down, from 0.04 limits to 0.10. The worst upward error fell from 0.422 to 0.394, and the downward one rose from 0.387 to 0.426. That gained nothing.

A *mend* moves the few kept edges that carry most of such a vector by one step each, and probes the region again. The changes travel in a provisional index. The hub writes those rows once more and solves, while the bank repeats the whole measurement.
If that fails, the old repair follows, and the hub's solution is thrown away.

With the limit lowered to 0.385, five of 20 samples of an eighth failed. Mending took 0.02 to 0.06 s, and moved 5 to 39 edges. Four then passed. The fifth had faults on both sides, and went from 0.419 to 0.406.

**A mend can harm.** With a limit of 0.35 on 60,000 to 100,000 accounts, where many vectors err about that much, 50 to 175 moves took the error as high as 0.43. That is why the whole measurement is repeated.
In 17 such mended samples it was 0.008 to 0.045 below the true error, as it is for others. I then made the moves smaller, and did not repeat these trials.

A run of real processes with a lowered limit showed that an audit kept the provisional index beside the pages of the next sample, and could not be read. It now keeps the final one.

Edges to ghosts are not moved, since only one rank of the hub knows their far ends. A fault among those gets the old repair.

## CPU

From single profiles, scaled to full size by loops that did not change.

| Change | CPU seconds |
|---|--:|
| The measurement follows both halves of a chunk at once | 1.0 |
| Pulls are worked out in columns | 0.6 |
| Outliers are bits, and the bridges keep no array of components | 0.3 |
| At each rank of the hub: rows are sorted a page at a time, and joined only if a pair repeats | 1 |
| … and numbers outside a window are flagged in one loop | 3 |

None shows in the totals beyond the noise. Batching the symbols before they are split gained nothing, nor did flagging and listing a window's outsiders in the same loop.
**The hub's sort was not moved under the upload**, and is still a sixth of this path.

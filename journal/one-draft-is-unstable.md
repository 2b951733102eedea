# One draft is unstable (K5, K6, K7, K9)

**Found by** earlier sweeps and fault runs, and a tester of answers. A round and `central` parted by up to 195 times, close communities were fused, and the grain fell to half.

**Cause.** The solver made one draft, and tested it alone. A draft that fuses all towns and spends its labels on chains has no weak cluster, so it passed.

**Fix.** A cheap test looks for cause to doubt the first draft: weak clusters, long chains as clusters, spare labels or very uneven sizes. If it finds any, up to four unlike
drafts follow, and `Contest` scores all on one scale. The winner must have the grain of the good drafts, and of a regularized run where that is cheap. The hub, which sees a sample, takes the good
draft that is nearest to their lowest conductances at every rank (`Bar`). It never refuses for that.

800 first rounds in one process, on graphs that were not used for tuning. 500 are of mixed shapes, and 300 were chosen to be hard.

| | 0.3.0 | Now |
|---|--:|--:|
| Breaks against the same release's `central`; the worst | 8; 60 times | 4; 4.6 times |
| Against the `central` of 0.3.0; the worst | 8; 60 times | 32; 63 times |
| Against the regularized run | 13 | 6 |
| Against the textbook run | 55 | 46 |
| Of the grain | 35 | 7 |
| Refusals | 0 | 0 |
| `central` on the mixed graphs: Rand index; grain; mean conductance | 0.860; 2.336; 0.163 | 0.857; 2.365; 0.163 |
| `central` on the hard graphs | 0.718; 1.682; 0.152 | 0.731; 1.730; 0.153 |

So `central` has changed. Its grain rises on both sets. Its Rand index rises on the hard graphs, and falls by 0.003 on the others. On three public graphs at k = 5, 10, 20 and 50,
no bound breaks in 12 rounds; two broke the grain before. Later nights and groups were not swept.

**What failed.**

- Always making all drafts gave 2 breaks for 3 in 1,500 rounds of tuning, for a third more time. It lost.
- The draft of pieces first won wherever the grain was too low. With forty chains between two accounts it cut the one true community into noise, and broke the textbook's bound
  to mend the grain. It now stays out where chains hold most labels.

**Still open.** The four breaks against `central` are of different shapes, and all have a wrong k. The textbook's bound breaks mostly where that run fuses towns and cuts chains. No proof was made that
both it and the grain cannot be met there. Each has a test that is expected to fail.

**Cost.** On these small graphs `central` takes 1.6 to 2.8 times as long, on a busy machine. The hub holds the labels of up to five drafts.

**Test.** `RivalDraftsTest`.

# One draft is unstable (K5, K6, K7, K9)

The contest that this page describes has since been replaced: see [one solver](../one-solver.md).

**Found by** earlier sweeps and fault runs, and a tester of answers. A round and `central` parted by up to 195 times, close communities were fused, and the grain fell to half.

**Cause.** The solver made one draft, and tested it alone. A draft that fuses all towns and spends its labels on chains has no weak cluster, so it passed.

**Fix.** A cheap test looks for cause to doubt the first draft: weak clusters, long chains as clusters, spare labels or very uneven sizes. If it finds any, up to four unlike
drafts follow, and `Contest` scores all on one scale. The winner must have the grain of the good drafts, and of a regularized run where that is cheap. The hub, which sees a sample, takes the good
draft that is nearest to their lowest conductances at every rank (`Bar`).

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

## The hub judges by the promise

A second sweep kept every draft of both runs for 3,841 rounds, with its true figures, so that rules of choice could be tried in seconds.

| How it showed | Cause | Fix |
|---|---|---|
| The hub took halves of towns, at up to 16 times `central` | With no weak cluster they passed for communities, and a sample flatters them | Communities must be clear of noise by a margin, which is wider at the hub |
| Too little grain | The hub's allowance for doubt went below the promise, and no draft had the grain | One bar has the grain and all bounds. The regularized run is an entry. |
| The independent runs' bounds | Nothing looked at them | Where they are cheap, the hub makes both on its sample |
| No entry was near both drafts that `central` might take | | The round is refused |

| Breaks in those 3,841, simulated | `central` | Regularized | Textbook | Grain |
|---|--:|--:|--:|--:|
| Before | 15 | 26 | 117 | 49 |
| Now, before refusals | 9 | 13 | 90 | 34 |

**The gain against `central` did not carry over.** 1,043 further rounds of the same shapes had no break and 4 refusals. On new shapes there are more breaks than with 0.3, whose two runs are alike in being too coarse.
In the few that we looked at, the hub takes a finer partition for its grain and `central` does not. `central`'s own grain is higher there than in 0.3, but its Rand index is about 0.006 lower.

**The textbook's bound.** We had guessed that no partition meets both it and the grain. That is mostly false. Of 88 breaks, 21 had no entry that kept every bound, which proves nothing, and 26 had a sound one that the hub passed over.
In 41 a partition kept every bound but was useless: the textbook's own, with all towns in one cluster and the chains in pieces. Publishing such partitions took the breaks from 104 to 65, and cost 26 rounds over 0.3 of their Rand index.
We keep the communities, and the known issue.

**Other things that failed.** A draft with half as many pieces, and a contest in every round, each gained under five rounds. Two drafts of pieces agree whatever the seed, so that tells nothing of their truth. The mean margin over noise, in place of the least, doubled the breaks against `central`.

**A later attempt, not taken.** It made four changes at once. On 1,502 untuned rounds it took the breaks of any bound from 43 to 26, but those against `central` from 0 to 3, which were not traced.

| Open bug | Cause found | Change tried, and its result |
|---|---|---|
| The grain with ε near 1 | Not the sample, as we had guessed. The hub had the communities, but stayed near a fused draft in case `central` took it | Only drafts with 90% of the best score count: 1.05 of the least grain for 0.89, on two seeds |
| The grain among shops | Refinement took shops for processors, and poured their customers into larger clusters | Such a move must gain grain: 1.06 to 1.15 on eight seeds, where the test's had 0.69 |
| `central` fuses towns beside chains | Short chains start no sketch | They do on small graphs; its test passed |
| K7 | On its two graphs the textbook's own partition keeps every bound, so no proof to the contrary can exist | Publishing that one, whose Rand index is 0 |

The first three were [made again and measured alone](four-breaks-of-quality.md).

**On more seeds** the shapes of `QualityTest` keep every bound. In 3 of 39 the Rand index, which is no promise, is 0.03 to 0.12 below the regularized run's.

**Cost.** On these small graphs `central` takes 1.6 to 2.8 times as long, on a busy machine. The hub holds the labels of up to seven entries. The independent runs add up to 4 s on one core, below about 30,000 accounts only. Crisp, sparse towns with k twice too high are refused half of the time.

**Test.** `RivalDraftsTest`.

## The wider margin fused close towns again

The script for close towns (K9) then failed two runs of five. On a sample, those towns are 1.12 to 1.20 times clear of noise, and the hub asked for 1.15. Asking for 1.1, as `central` does,
brought back the halves of small towns. A sample flatters small pieces most, so the extra margin now shrinks from a mean of 400 accounts on. That size was chosen between the two
tests, and the 3,070 rounds were not run again. Of eight seeds none is now fused, but two have 0.947 and 0.949 of the towns' grain, where 0.95 is promised. [A test of pairs of clusters](halves-of-noise.md) has since replaced that margin.

# The factor of 2 on small graphs

The choice among aggregates that this page describes has since been replaced: see [one objective](one-objective.md).

We believed that Quality broke in about one round in a thousand. A sweep that added 3,000 accounts, a k above the planted number and
groups of 8 found 53 breaks in 3,696 rounds. *Rounds* are whole in-process rounds at ε = 0.5, with one to three hub workers. φ is mean
conductance and ARI the adjusted Rand index. Variants that lost were switches in a scratch build.

| Rounds over 2, and the worst rank | Rounds | Before (52ae4b8) | After |
|---|--:|--:|--:|
| 21 hard graphs, 3,000 and 10,000 accounts, k = 10, 16 and 40 | 2,016 | 13, 964 | 0, 1.76 |
| The same with groups of 8, where allowed | 1,680 | 40, 222 | 3, 2.60 |
| `chains`, 3,000 accounts, k = 10, 16 and 30 | 300 | 16, 538 | 0, 1.23 |
| `processors` and `many-rings`, the same | 600 | 5, 2.96 | 0, 1.77 |
| `wide-amounts`, the same | 300 | 5, 5.79 | 2, 3.66 |

The first three rows are from 0bf5ad9 and the others from f620818. We tuned on the seeds of the first two rows' *before*, so their *after* has new ones.
The other rows have the same seeds on both sides, and we did not tune on them. Over the first two rows the centralized run's φ is .1395 before and .1396 after.

## Causes

We printed each draft's clusters for both runs of each break.

| Cause | Fix |
|---|---|
| A chain's accounts counted towards its cluster's size. The cap then split a true community, and the pieces were too large to be joined again. | Chains are set aside like trees. That replaced their handling among the aggregates. |
| The second draft replaced the first unseen, and was sometimes worse. | Drafts are compared, and a small graph gets up to 8. |
| With half the labels in rings, the rest could not fit under the cap, and overflowed into the rings. | The cap rises. `many-rings` at k = 10 keeps 4.8 rings for 3.5, but its ARI falls from 0.82 to 0.67. |
| A cluster of leftovers with the processors in it just passed on votes. | It is doubted if it is weak on the true weights. |
| A bank pulled a processor into a small cluster of its own customers. | The hub pins it, and with groups it stays alone. |
| With groups, a spare label went to two groups, which took 16 accounts from a community of 120. | Only single accounts are paired, and banks leave their tightest pairs alone. |
| A bank added an account to a pair, blind to its other edge. | Banks add nothing to a cluster of under five. |
| A few rings had more heavy edges than a small bank looked at. | It looks further for edges that meet. Looking further for all of them left over a quarter of `wide-amounts` ungrouped. |
| On `wide-amounts`, three or four accounts around one payment took a cluster in one run only. | They get no credit for it, as on larger graphs. A stronger form of this, up to seven accounts, cost the centralized run 6% in φ at k = 30. With more drafts its φ there is .091, for .094 before. |

**The price of a spare label.** By the sum of conductances alone, a draft gains by fusing communities. Twice the usual conductance was too
little on `wide-amounts`: a draft with three spare labels won in the centralized run only, its pairs cut nothing, and the worst rank was
105. The usual conductance plus 0.25 has not done that. With groups the same price kept poor pieces (7 breaks in 48 on `wide-amounts`), so there it is plus 0.05.

**Our first version of setting chains aside broke other graphs** (26f4a95). Communities that only chains join lost their links and fell
into one cluster of up to 97%. Graphs whose best cuts run through chains were up to 64 times the textbook. Both runs were equally wrong,
so no sweep against the centralized run could show it; the independent checker did. Now a chain stays if nothing else joins its ends, if
its accounts have leaves, or if chains hold most accounts. A chain that stays can take clusters. With groups that happened in 1 of 40 rounds on `chains` (ARI 0.72).

## What is left

**Wide amounts.** With nine communities and k = 10, the tenth cluster is whichever scrap a run happens on, at anything from 0.02 to 0.2.
More drafts improve both runs and leave the ratio as it was. With groups the hub's φ is up to 1.4 times the centralized run's.

| Tried there | Result |
|---|---|
| Refine again at the hub while many accounts move | The centralized run gains more: 1.036 times for 1.017 at 100,000 accounts |
| Eight sweeps at the banks | No change in the round, which has converged on what a bank sees |
| Cut groups from regions that have voted on true weights | φ .096 for .084 |

**Mean conductance** against the centralized run's, at 100,000 accounts over six seeds, is 1.011 times on `wide-amounts` (at most 1.022) and
1.009 on `many-rings` (at most 1.034). It was 1.017 (1.041) and 1.007 (1.039). The 1.04 that we had published was the worst end of that spread, and `many-rings` can
still pass 1.03. On ethereum-xblock, 2 of 48 rounds are over 1.10, for 3 before, and the round's φ is .0049 for .0051.

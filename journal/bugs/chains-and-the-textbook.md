# Long chains still break the textbook's bound (K7)

**Found by** earlier sweeps. Ten crisp towns of 200 accounts and five chains of 400 to 800 are clustered with k = 20. The textbook run puts all towns in one cluster and cuts the chains into 19 pieces, so its worst conductance is about 0.01. A town's is 0.09.

**Tried.** [Several runs at the hub](a-sample-tips-close-choices.md), with leans to small clusters and to money. On six new graphs of that shape all rounds still broke the bound, by up to 12.0 times for 13.0. All kept the other bounds, with a Rand index of 1.00.

**A partition that keeps every bound exists,** so no proof can excuse the break. On three of those graphs the textbook's own does, with 1.6 to 1.8 times the least grain. It has all 2,000 accounts of the towns in one cluster.

**None keeps the towns whole and apart.** The bound there is at most 0.035. A town cuts about 290 payments and has a volume of 3,200, so it would need some 2,500 accounts of chains in its cluster. There are about 3,000 in all.

So the hub can keep the promise only by publishing clusters that say next to nothing of the communities. We [twice](one-draft-is-unstable.md) declined to.

**Fix, in part.** The promise binds, so [the hub now makes the textbook run](the-hub-makes-the-independent-runs.md), and takes it if that alone is safe against every bound. On both graphs of the script the round keeps them all, and **its Rand index falls from 1.00 to 0.00.**
On 1,000 new small graphs this mends 5 of the 23 breaks with chains.

**Still open.** In six of the other 18, k is too low. The hub's clusters are then groups of towns, which it does not tell from k true communities, and those it must keep. Without that condition, 18 rounds with k right lost over 0.1 of their Rand index in tuning, and 13 rounds broke the grain.
In twelve, k is too high, and we did not trace those. In the five like cases of tuning, the textbook run counted as scraps on the sample and not on the whole graph. Graphs on which that run is not cheap gain nothing either.

**Tests.** In `RivalDraftsTest`: `longChainsKeepTheTextbooksBound`, `townsThatFitKAreNotGivenUpForChains`, and `longChainsKeepTheTextbooksBoundWithKTooLow`, a known bug.

## The fix was worse than the break

A user who gets one cluster with all communities has a wrong answer, whatever bound it keeps. So the promise changed. With k of 3 or more, a textbook run is no reference if one cluster has over 90% of the accounts with three or more neighbours.
`Standing.fusesCommunities` is that test, for `verify` on the whole graph and for the hub on its sample. The hub neither takes such a run nor holds its own against it. It still makes both independent runs, for the breaks that they mend elsewhere.

**Tests.** `longChainsKeepEveryBoundAndTheTownsApart` asks for a Rand index of 0.95 where it was 0. The known bug with k too low now passes, since its textbook run is no reference.

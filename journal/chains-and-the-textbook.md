# Long chains still break the textbook's bound (K7)

**Found by** earlier sweeps. Ten crisp towns of 200 accounts and five chains of 400 to 800 are clustered with k = 20. The textbook run puts all towns in one cluster and cuts the chains into 19 pieces, so its worst conductance is about 0.01. A town's is 0.09.

**Tried.** [Several runs at the hub](a-sample-tips-close-choices.md), with leans to small clusters and to money. On six new graphs of that shape all rounds still break the bound, by up to 12.0 times for 13.0. All keep the other bounds, with a Rand index of 1.00.

**A partition that keeps every bound exists,** so no proof can excuse the break. On three of those graphs the textbook's own does, with 1.6 to 1.8 times the least grain. It has all 2,000 accounts of the towns in one cluster.

**None keeps the towns whole and apart.** The bound there is at most 0.035. A town cuts about 290 payments and has a volume of 3,200, so it would need some 2,500 accounts of chains in its cluster. There are about 3,000 in all.

So the hub could keep the promise only by publishing clusters that say next to nothing of the communities. We did not build that, as [before](one-draft-is-unstable.md). The bug is open, and is 20 of the 32 breaks in 1,000 small hard rounds.

**Test.** `RivalDraftsTest.longChainsKeepTheTextbooksBound`, a known bug.

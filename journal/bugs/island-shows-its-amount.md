# An island of two accounts showed their payment to every site (T3)

**Found by** a tester of privacy. A bank with no part in 40 single payments read each from the table of clusters, to within 0.4%.

**Cause.** An island's volume is twice its weight, and was rounded as a sum even if it summed one pair.

**Fix.** The last pass counts each label's pairs, and a bank rounds its only pair of an island to the sparsifier's steps. No format changes.

Rounding alone, as for rings, would have broken another figure. A cluster with most of the volume has its conductance divided by the volume of all else, islands included, and that must be right to 1%.
So the bank scales all such weights alike, to keep their total. They stay 19% apart, and the total is a sum like any other.

**Cost.** Such an island's volume is off by up to 19%. If a bank has just one such pair, there is no total to keep, and a cluster with most of the volume has its conductance off by up to 9% of that island's part in the rest.

**The k clusters.** One of them too may have a single pair inside it or across its cut, at one bank or in all. That was at first still shown to 0.4%, since its conductance was held to 1% and its cut to 1 ± ε.
From level 4 the bank rounds such a sum like a pair's weight, and tells the hub which cuts those are. The hub lets that part of a cut stand for any weight that rounds to it, and holds the rest as before.
Without that, a round at ε = 0.1 could be refused for the rounding alone. Guessing the coarse cuts from their values would have needed no new format, but would have widened one sound sum in 24.

The price falls on small graphs. A conductance is off by up to 9% of the share that such pairs have in the cut, so by 9% where one payment joins two clusters. I first let `verify` allow for that, but a ring with one outside payment is ordinary, and a check that demands 1% failed. So the bank stores the difference with its labels and serves it to its own readers, as it does its cut's exact amount, and `export` adds it back. The tables that sites serve, and an export without that bank's token, keep the coarse sum.
Where the pair is a small part of the cluster's sum, banks could hide it from the hub by masks that cancel. That takes another message between them, and was not built.

**Test.** `DisclosureTest.anIslandOfOnePairShowsOnlyACoarseWeight`, `soDoesACutOfOnePair` and `soDoesTheInsideOfAClusterOfOnePair`.

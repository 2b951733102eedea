# An island of two accounts showed their payment to every site (T3)

**Found by** a tester of privacy. A bank with no part in 40 single payments read each from the table of clusters, to within 0.4%.

**Cause.** An island's volume is twice its weight, and was rounded as a sum even if it summed one pair.

**Fix.** The last pass counts each label's pairs, and a bank rounds its only pair of an island to the sparsifier's steps. No format changes.

Rounding alone, as for rings, would have broken another figure. A cluster with most of the volume has its conductance divided by the volume of all else, islands included, and that must be right to 1%.
So the bank scales all such weights alike, to keep their total. They stay 19% apart, and the total is a sum like any other.

**Cost.** Such an island's volume is off by up to 19%. If a bank has just one such pair, there is no total to keep, and a cluster with most of the volume has its conductance off by up to 9% of that island's part in the rest.

**What is left.** One of the k clusters may have a single pair inside it or across its cut, at one bank or in all. That is still shown to 0.4%, since its conductance is held to 1% and its cut to 1 ± ε.
Where the pair is a small part of the cluster's sum both could be kept, but a bank does not know that without another message.

**Test.** `DisclosureTest.anIslandOfOnePairShowsOnlyACoarseWeight`, and `soDoesACutOfOnePair` for what is left.

# A tie at a chain's end costs a sixth of the grain (K5)

**Found by** the script for chains beside mixed towns, which held with 0.5 and broke the grain once the sampler had changed.

**Cause.** Not the sampler. On that graph 14 of 20 seeds broke the grain, at 0.89 of the least allowed, and `central` often made the same clusters. The account at one chain's end has six payments with its own town, and six with another.
Half of the chain follows it. The other town already had two chains, so the clusters had 1,373, 582 and 300 accounts in place of 1,088, 581 and 586. The seed only decided the tie.

**Fix.** In the hub's [runs that lean to small clusters](a-sample-tips-close-choices.md), a close choice at a chain's end goes to the smaller cluster. Such a run is taken only if it is nearer to the bar. None of the 20 seeds breaks now, on saved sparsifiers.
Of 40 new graphs of that shape none breaks, and one did before.

**What failed.** Eight runs without this rule left 12 of the 20 broken: they share one sample, which settles the tie alike for them.

**Cost.** One more pass over the rows in a leaning run, where chains hold over 1% of the accounts.

**Test.** `RunsTest.aCloseChoiceAtAChainsEndGoesToTheSmallerCluster`.

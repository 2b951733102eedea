# Instalments hid a split

**Found by** a tester of leads. A mule got 9,000, 9,000 and 22,000 on three days, and split the first two on the second. The watched flow lost the split, and had no `omitted`.

**Cause.** The fix for [test payments](test-payment-hides-a-split.md) ignored each day with under a quarter of a link, so this one dated from its third day.

**Fix.** Only a day with under a twentieth is ignored, so a link's days hold over nine tenths of it.

**Test.** `WatchesTest.aLastLargeInstalmentHidesNoSplitOfTheFirstOnes`.

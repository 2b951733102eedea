# A replayed cut of 0.2 erased rows in silence (P21, J2)

**Found by** a tester of upgrades, who also showed that it has a fix. After a round under a clock 40 days ahead, and an upgrade, a round had 0 of the day's 1,000 transfers.

**Cause.** The replay must erase as 0.2 did. [We had concluded](wrong-clocks-and-windows.md) that nothing could be done, but the conversion has the rows in hand as it drops them.

**Fix.** It writes the owned rows that would still be in the window to `erased/BANK.csv`. That voter leads no round until it has logged a loss, and rounds stop until `accept-loss`. The loss is an entry that 0.5 also applies.

Putting the rows back unasked would be wrong if they were loaded again under 0.2, and voters with different checkpoints have different parts of them.

**What stays.** If every voter's checkpoint covers the cut, or 0.5 has done the conversion, no voter has the rows.

**Test.** `ConversionTest.whatACutOfTheSecondReleaseErasesEarlyIsKeptAside`.

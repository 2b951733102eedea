# A new source stopped all others during a loss (RB2)

**Found by** a tester of the core's fixes.

**How it showed.** A source was declared while a loss was open. Every other source then got 503, "has lost a change of its sources' profiles", though none was lost.

**Cause.** The fix of OA2 compared the watermark's digest with that of all present profiles, the new one included.

**Fix.** The profiles also match if they do so without the sources that were declared last. No format changes.

**Cost.** If an old source is declared again after the new one, the others get the 503 until they are declared again, or the new one is.

**Test.** `AfterALossTest.aNewSourceStopsNoOtherAndAReplayCountsNoRowTwice`.

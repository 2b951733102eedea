# A stand-in used what an earlier run had kept

**Found by** `WorkersTest`, behind [a spare that was let go too soon](a-spare-is-let-go-too-soon.md).

**How it showed.** A spare took the same hub rank a second time, and failed at once with a `FormatException`. The hub started its attempt again.

**Cause.** An engine keeps the merged graph for a later attempt. The second replay found the first one's, skipped the merge, and read its peers' messages of the merge as those of the solver. The hashes that follow a replay kept this from giving a wrong result.

**Fix.** A stand-in starts with nothing kept.

**Cost.** In a later attempt that reuses its merged graph, no rank can be replayed, and the site starts again. Before, one could if the spare happened to hold that rank's part.

**Test.** `EngineTest.aStandInUsesNothingThatAnEarlierRunHasKept`.

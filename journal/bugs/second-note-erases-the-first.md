# A second analyst's note erased the first (V1)

**Found by** a tester of leads. Two analysts pressed Dismiss, or Watch, on one subject. Both got 200, and the first note was gone.

**Cause.** The log's entry set whatever stood under a name, and the route never looked.

**Fix.** Each reply that shows notes has their `ETag` (`Notes`), and a call that would erase one needs it as `If-Match`. A check in the route alone would lose a race between two voters,
and an entry that got 503 may land much later. So from level 3 the entry names the note that it replaces, and the log leaves it out if another stands (`Decisions`).
Comparing the authors instead was rejected, since analysts may share a token.

**Cost.** One more barrier a decision. Below level 3 the check is made by one voter at a time, so two calls at two voters in the same few milliseconds can still both succeed.

**Test.** `DeskTest`, `FlowCaseTest`, `AnalystsTest`.

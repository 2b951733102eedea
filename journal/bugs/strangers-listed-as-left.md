# A lead listed strangers as having left it (V6, V15, C5)

**Found by** a tester of leads, and one of the console. A merge's survivor had `left` for an account that was only ever in the other ring. A flow was `changed` because one that overlapped it dropped out.

**Cause.** `Succession` added an absorbed lead's losses to its heir, and took any overlap of flows for a merge.

**Fix.** `left` counts a lead's own accounts. The others are `left_behind`, under their own ring's id, and a page that is opened by that id compares with that ring.
A flow merges into an older one only if that has all of it, or has gained as many accounts as they share.

**Cost.** Clusterings that are already stored keep their counts. **Test.** `AnalystsTest`, `SuccessionTest`. `ConsoleRingsTest` had expected the wrong count.

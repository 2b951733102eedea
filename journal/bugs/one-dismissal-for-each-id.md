# A dismissal erased that of another clustering (V3, V4, H4)

**Found by** a tester of leads and a tester of the log. Dismissing a lead in an old clustering put it back on today's list. Dismissing a changed lead erased the earlier note unseen.

**Cause.** The desk kept one dismissal for each id, whatever its members had been.

**Fix.** It keeps one for each id and revision, and a lead's page has the others. Below level 3 an id still has room for one: a dismissal in an older clustering is refused, and one in a newer needs the
`ETag` of the page that showed the old note. The checkpoint keeps its old form until some id has two notes.

**Cost.** Each of a lead's dismissals counts toward the 20,000.

**Test.** `DeskTest`, `AnalystsTest`.

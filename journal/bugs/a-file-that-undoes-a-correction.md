# A file that undid a correction passed in silence (CB5)

**Found by** a tester of the counting fixes. An export had 100, a wrong one was loaded with 200 under `--correct`, and the third equalled the first. It succeeded, and 200 stayed. Release 0.5 refused it.

**Cause.** Since the fix of OA9, a bank skips the rows of a known file that were corrected after its load. But a replay and an export that undoes the correction have the same bytes.

**Fix.** `ingest` finds such a row by a dry run under an unused load id. If the file has nothing else to save, it is refused until `--resume` or `--correct`.
If a bank lacks some of it, the earlier load is finished, and a note names the row and `--correct`. Refusing that too would bring OA9 back. The banks' rules are unchanged.

**Cost.** When a file with ids comes again, each batch with a skipped row has a second dry run. Not timed.

**Tests.** `WithIdsTest.anEarlierLoadMayBeOlderThanACorrectionOrUndoIt`, and the one after it.

# A standby that had been cut off skipped a clustering for good (RA9)

**Found by** a tester of the core.

**How it showed.** After missing two rounds and being promoted, it answered 404 for the first.

**Cause.** It copied only the newest.

**Fix.** It asks for the one after its own, until it has the newest. A bank on 0.5, or one in a running round, whose bound has room for one copy, still gives only that.

**Cost.** One outcome's bytes for each round missed. **Test.** `LostSitesTest`.

# One source's lost profile stopped those that never had one (OC5)

**Found by** a tester of the runbook. An emptied bank answered `ingest` with 503, and asked for a profile of `default` that had never existed.

**Cause.** The watermark had one digest for all sources.

**Fix.** Half of it is now a Bloom filter of the sources that had a profile, with a bit for `default` alone. Others go on.
A source whose own profile is unchanged must still be declared again if another's has changed.

**Test.** `AfterALossTest`.

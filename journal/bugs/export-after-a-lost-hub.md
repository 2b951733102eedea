# `export` found no clustering after the hub had lost its data

**Found by** a tester of restores.

**How it showed.** With the hub started on empty folders, `export` said that nothing had been published, while every bank served a clustering. With
the hub restored from a backup, it would have written an older clustering than the banks'.

**Cause.** The client asked a bank only if the hub was not ready.

**Fix.** If the hub has no clustering or marks its own stale, `latestId` also asks a bank, and takes the newer. The tables come from a bank if the hub
lacks that clustering.

**Tests.** `RestoredSitesTest`. **Cost.** One more request for an export.

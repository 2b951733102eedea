# A leader with a slow disk kept the lead (H12)

**Found by** a tester of the log.

**How it showed.** With syncs of 4.5 s, 23 of 27 requests got 503, and `status --check` passed.

**Cause.** A batch waits for up to two syncs and fails after 5 s, but only one write of 5 s counted as trouble.

**Fix.** Four probes in a row of over 2 s each are a `disk` trouble, for which a leader gives way.

**Cost.** Noticing takes up to half a minute.

**Test.** `DiskWatchTest`.

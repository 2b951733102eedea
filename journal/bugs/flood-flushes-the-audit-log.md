# A flood of look-ups flushed the audit log (K24)

**Found by** a reader of the code. 180,000 look-ups of long ids pushed an analyst's earlier line out in two minutes.

**Cause.** The log was bounded by size alone.

**Fix.** No file is deleted until it is 30 days old. So that a flood cannot fill the disk instead, each token has a quota of 1 GiB that comes back
over 30 days, and gets 429 beyond it.

**What lost.** A trail for each token: its holder could still flush its own lines. A quota alone: any that ordinary use fits into flushes 256 MiB in days.

A tester of these fixes found that refused calls for an admin's routes passed the quota. Only an admin's own calls do now; that has no test, since the quota is 1 GiB.

**Cost.** The log can pass 256 MiB, by up to 2 GiB a token between restarts, and more for an admin's. **Test.** `AuditTrailTest`.

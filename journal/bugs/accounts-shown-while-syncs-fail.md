# Accounts were shown while the audit log could not be synced (H5)

**Found by** a tester of the log.

**How it showed.** Every sync gave EIO, and look-ups still got 200.

**Cause.** A failed sync only raised a trouble.

**Fix.** The trail takes no line from a failed sync until [the lost lines are on the disk](a-failed-audit-sync-was-forgotten.md), nor while a sync has hung for 10 s.

**Cost.** A voter with such a disk shows no accounts. Its peers do.

**Test.** `AuditTrailTest`.

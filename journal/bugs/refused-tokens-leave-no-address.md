# Refused tokens left no address (T7)

**Found by** a tester of privacy and monitoring.

**How it showed.** An alert said that the audit log had the addresses. A feed's 60 batches with an old token had left no line.

**Cause.** Refusals were recorded only on routes that have an action.

**Fix.** A 401 or 403 on any other route is recorded as `other_call`. It goes to the anonymous trail, whose size is bounded.

**Test.** `AuditTest`.

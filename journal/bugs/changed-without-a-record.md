# A voter that could not audit still made changes (V19, H6)

**Found by** testers of leads and of the log.

**How it showed.** With a full audit folder, an unpin got 503, and the case was gone with no line.

**Cause.** The line was written after the handler had run.

**Fix.** `Api` writes and syncs a line before any changing handler runs, and refuses if it cannot. A second line has the status. If that one fails the reply is still the true one.
Rounds, admissions, departures and `accept-loss` used to be answered unrecorded, and are now refused too.

**Cost.** One sync for each change other than a transfer. Such a call has two lines.

**Test.** `AuditTest` calls every changing route in the API's description with a failing log, and with a sound one.

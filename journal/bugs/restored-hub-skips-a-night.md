# A restored hub skipped the night that it had missed

**Found by** a tester of the operator's tools.

**How it showed.** The hub was restored after the scheduled time, from a backup older than the last round. No round ran until the next night, and
`status --check` passed.

**Cause.** The hub records the banks' newest round with the time at which it hears of it, and the schedule took that for tonight's publication.

**Fix.** A publication that the hub has only heard of counts for no night. The banks could have told its true time. That was dropped, since the hub has no
clustering of that round, and all reads stay stale until the next.

**Test.** `NightlyTest`. **Cost.** A hub that loses its data after the night's round runs one more that day.

# Unreadable batches were not counted (T8)

**Found by** a tester of privacy and monitoring.

**How it showed.** `crosscut_batches_refused_total` had no series for `bad_batch`.

**Cause.** That refusal was caught beyond the place that counts.

**Fix.** It is counted there too, and listed from zero.

**Test.** `MetricsTest`.

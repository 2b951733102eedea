# Another cluster's folder at the hub made a sound bank report a loss

**Found by** a tester of the operator's tools.

**How it showed.** One hub voter was started on another cluster's folder. It stayed out of the log, but a bank then had `lost_data`, and rounds were refused.

**Cause.** Watermarks are kept beside the log, and voters copied each other's newer ones whether or not the log had admitted the disk.

**Fix.** A voter shares and takes them only once it has been admitted.

**Test.** `MarkBookTest`. **Cost.** None.

The same tester found that the runbook's steps for a voter with a new address restarted a second voter before the first was back, which [stops the site](second-restart-stops-the-site.md).
The new machine now starts first.

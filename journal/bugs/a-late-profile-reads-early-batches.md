# After a restore, today's profile read the batches from before it (OC6)

**Found by** a tester of the runbook: 200, and 500 of 1,000 rows.

**Cause.** The runbook said to declare changed profiles first.

**Fix.** It now puts each declaration in its place among the batches. The bank cannot know which profile a lost batch had. So while it lacks rows, it refuses a batch in which the former profile finds more payments,
until the sender says `In-Order`.

**Test.** `RecoveryTest`.

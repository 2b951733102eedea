# A failing disk and a restart stopped the site (H1)

**Found by** a tester of the log.

**How it showed.** One voter's syncs gave EIO. A second was restarted 45 s later, and waited for the first for good.

**Cause.** The failing voter answered pulses as present, so the others made no bond. But it spent its time between attempts to load, and told surveys nothing.

**Fix.** While it is admitted, it reports from memory what it had synced. Counting it as gone instead would have taken a bond, and its cost.

**Cost.** None.

**Test.** `VoterChangeTest`.

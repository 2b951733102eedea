# `up` shortened a window (T2)

**Found by** a tester of privacy and monitoring.

**How it showed.** Banks lengthened `policy.window` from 30 days to 365. After `down` and `up`, a round had 1,585 of 3,169 transfers.

**Cause.** That of [the undone refusal of flows](up-undoes-a-no-to-flows.md).

**Fix.** The same.

**Test.** `SettingsTest`.

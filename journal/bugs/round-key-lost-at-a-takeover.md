# A round's key was forgotten at a takeover (M11)

**Found by** a tester of members and takeovers.

**How it showed.** A retry with the same `Idempotency-Key` opened a second round at the promoted standby.

**Cause.** Only the first hub's log had the key.

**Fix.** Banks log its digest as they join a round, and tell both hubs the last three. A hub opens no round until it has logged those. Putting it in the manifest would have missed the round that the takeover cuts short.

**Cost.** Level 3 at the hub and one bank, and a few bytes in each heartbeat.

**Test.** `LostSitesTest`.

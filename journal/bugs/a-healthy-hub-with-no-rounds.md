# The hub was healthy while a bank refused every round (T10)

**Found by** a tester of privacy and monitoring.

**How it showed.** While a bank awaited `accept-loss`, `status --check` passed with the hub's token alone.

**Cause.** A bank told its objection only within a round.

**Fix.** The message in which it repeats its currency now has the kind of that trouble, and the hub's leader shows it. Going by the last refusal would begin too late, and outlast the cure. `status` also prints why the last round was refused.

**Test.** `BackupTest`.

# A worker's troubles showed nowhere (T9)

**Found by** a tester of privacy and monitoring.

**How it showed.** A worker's jars were replaced. `status --check` passed, and no metric moved.

**Cause.** A worker serves no HTTP, and its answers to the leader had no troubles.

**Fix.** They have them now, and the leader shows them as its own, with the worker's name.

**Test.** `WorkersTroublesTest`.

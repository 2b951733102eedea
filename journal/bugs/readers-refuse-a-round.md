# Readers got a round refused for memory, and starved each other

**Found by** a tester of rounds under faults. With 1.5 million islands and a hub voter of 256 MiB, two or three callers of large pages got a round refused in a
second, though it fitted without them. Sixteen such callers at a bank all got 503 for 30 s. And a bank published the same data twice, and was refused the third time.

**Cause.** Reads and rounds were equal tenants of `Room`, so whichever asked last failed, and one `NoRoom` was final. A short heap also dropped the cached cluster
table while reads still held it, so the next read decoded a second copy.

**Fix.**

- Each tenant has a `Claim`. Work that is short ends the work with a lesser one, bars new such work meanwhile, and looks again. Threads that vote and save end reads before ranks.
- A read is a tenant from its handler to the end of its download, and is cut off if its client has stalled. One that fails for room runs again in its turn, ahead of first tries (`Reads`).
- `Opened` finds a dropped value again for as long as any read holds it.
- A rank that lacked under an eighth of its heap gets one more try before the round is refused. The leader's own part is tried three times, and its refusal names a heap.

**What went wrong on the way.** Jetty's `abort` from another thread does not end a write that waits, so stalled downloads stayed until their idle timeout. Closing the endpoint does.

**Cost.** A download may be broken off where the round would have been refused. Most rounds that cannot fit now fail twice before they are refused, since the allocation
that fails is mostly a small one. The second try changes nothing but the timing, and the marginal case was not reproduced, so how often it helps is not known.

**Tests.** `RoomTest`, `ReadsTest` in `site`, `OpenedTest` and `AppetiteTest`.

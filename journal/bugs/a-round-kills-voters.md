# A round killed one voter after another (D6, R11, Q11, D5, N8, K22)

**Found by** testers of heavy use, of answers and of rounds under faults. A giant account, accounts that pay only within their bank, `textbook` with a
high k, or a second rank passed the check of memory. The voter died of `OutOfMemoryError`, the next took the round and died too, and the hub had no quorum.

**Cause.** The check was a formula fitted to payments graphs, and a full heap must end a node, because it strikes whichever thread allocates next.
A bank of pairs needs over twice its formula, and `textbook`'s left out the dense matrices.

**Fix.** A node's class loader weaves a call of `Room` before each array of the product and of fastutil, and counts a round's small objects. A rank
or a read that would leave too little fails alone. Other threads are never refused, and end a rank if they must. The leader remembers the room that was
outgrown (`Appetite`), tries a roomier team if it has one, and otherwise refuses. The three formulas that refused are gone, and the estimate only picks a
team. An audit over 1,800 MiB is refused.

| Option | Verdict |
|---|---|
| Better constants | The next shape misses them |
| A process for each rank | Not built. The machine's memory would have to be split beforehand, and the ledger read through sockets. |
| Catch the error in the rank | It may strike the thread that applies the log instead |
| Look at the heap after collections | This was there. One array can fill the heap between two looks. |
| Admit allocations | Chosen |

**What went wrong on the way.**

- A loader for the product's classes alone started no voter: Ratis looks for them with its own loader, and got second copies.
- Work that fitted was refused twice in the test. An array counted double between its allocation and the news of it, and a late helper of a parallel loop kept the last loop's arrays alive.
- The JVM counts the unusable end of a region as free, and only two arrays of 2.8 MB fit one. So each array is charged its share of the gap. That is exact for arrays of one
  size, and too much for a mix: a bank was refused with 376 MB live under a limit of 436.
- Asking for twice the outgrown room was too little for the first two shapes below, so it is three times.

| Shape, with batches being sent throughout | Heap | Result. No voter died, and no batch failed. |
|---|---|---|
| 700,000 pairs at two banks | 256, 448, 640 MiB | Refused; refused; published, and the next round refused |
| 1.12 million accounts in paths, within four banks | 224, 440 MiB | Refused |
| 400,000 accounts with 8 random payees each | 256 MiB | Published |
| One account with 5.5 million payers | 1 GiB | Refused |
| `textbook`, 4,300 accounts, k = 2,000 | 1 GiB | Refused |
| 2.5 million pairs at one bank | 3 GiB | Refused |
| 1.5 million pairs at one bank, beside a bank of 96 MiB | 4 GiB | Refused for the small bank |
| `textbook`, 560,000 accounts, k = 125 | 4 GiB | Refused before it solves |

**Cost.** On a machine at a load of over 100, so roughly: four processes took 33 and 38 CPU-seconds to start, against 33 in one run before, and a warm round on
150,000 accounts a mean of 15.6 against 14.4. Near the limit a round pays for full collections, 16 s in the worst stage seen; the slowest batch took 1.7 s. A round that
cannot fit now runs until it fails, where some were refused at once.

**What is left.** Allocations inside the JDK and other libraries are seen only afterwards, so one that is larger than the free 6 to 9% would still end a node. None was
seen. A leader with no room for a rank's result drops the connection, and the rank sends it again instead of refusing for memory.

A bulk load still killed voters of 72 and 80 MiB, as we found when we tried the advice on tiny heaps; 96, 112 and 128 held. Threads that save are never refused, and what they hold is bounded but
not that small. A bank's voter now refuses to start with 88 MiB or less.

**Tests.** `RoomTest`, `AppetiteTest`, `OutgrownRoundTest`, `SmallHeapTest`, and `MergedTest` for the audit's limit.

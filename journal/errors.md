# What a node does after an `Error`

A host denied new threads for 35 s. Six minutes later a site still had no leader, with every process alive. Denying 70% of threads during elections left a voter
stuck five times of five, and some rounds were refused as "every site waits for another". Thread dumps of the stuck nodes showed three causes.

| It showed as | Cause |
|---|---|
| "Failed to lock storage", for good | Ratis's start was broken off after it had taken its lock, and nothing undid it |
| "Waiting for a leader", beside a working one; or two voters that elect nobody | Ratis had made itself a candidate, and the thread for the election never started. The next request for a vote waited for that thread to end. While a vote is under way a voter refuses its leader, so it refused for good |
| "Every site waits for another", also long after the shortage | The JDK's `VirtualThread` starts a helper in its class initializer. That failed once, so the class was unusable for the life of the process, and each call for a bank's upload died without a reply |

The guess had been a lost task in some pool. It was none: `Threads.POOL` already waited for its threads.

## Options

| Option | Verdict |
|---|---|
| Exit on any `OutOfMemoryError` | `-XX:+ExitOnOutOfMemoryError` covers the heap only. And a round that cannot start a thread must not kill a voter |
| Catch the error at each place | There is no such place inside a library, or in a class initializer |
| **Sort errors by what they leave behind** | Chosen |

- **A thread that is denied is asked for again** (`ThreadSupply`), 25 times in half a second. A parallel loop does without its helpers.
- **An error that costs one piece of work** fails that piece, and says "could not start a thread". The node has a `threads` trouble for 10 s.
- **An error that nothing can undo ends the process** (`Errors`), with its cause: a class that failed to initialize, wherever that is caught, and any error that ends a thread
  of its own, since what that thread did would never be done again. `NoRoom` is exempt: it is thrown on purpose, at a round or a read.

At first a denied thread ended the process too if nothing caught it, which was the only cure for Ratis's two causes. A hub then exited in the test, where it should have refused a round.
[Our own core](own-core.md) starts no thread after its first, and every lasting thread outlives a denial, so that is now exempt as well.

A full heap has always ended the process.

**Cost.** A local cluster has nothing that restarts a node which exits. **Test.** `ThreadShortageTest`.

# A bad mapped page could escape the check for damage

**Found by** `DamageTest`, in one run of all the ledger's tests. Reading a file that had been cut short threw an `InternalError`, and no damage was reported.

**Cause,** going by the stack. Compiled code does not throw at the bad page, but when a method next returns. The check had been compiled into that method, so the error came just after it.

**Fix.** Reads of a pinned cut are checked two calls further out too, around a call that has several targets. That narrows the gap, and does not close it: the JVM promises no place. It costs nothing.

**Test.** `DamageTest.aFileThatCanNoLongerBeReadIsReportedToo`, which shows it only when that code happens to be compiled.

# Two equal entries under one reference counted once (I32)

**Found by** a tester of input files. The statement's summary said two.

**Cause.** Repeated ids were numbered only within an entry.

**Fix.** They are numbered within a statement, across its pages in the input.

**Test.** `ReportsTest`.

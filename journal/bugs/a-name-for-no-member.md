# A name was declared for a bank that is no member (I26)

**Found by** a tester of input files. `--bank-names STHBDEFF=South --outsiders` lost every edge to south.

**Cause.** Nothing compared the declared members with the real ones.

**Fix.** A row that meets such a declaration is refused. A bank that has left still passes, so that a stored profile outlives it.

**Not taken.** Checking the whole profile first: it may name a bank that is about to join, and that no row has yet.

**Test.** `BanksTest`.

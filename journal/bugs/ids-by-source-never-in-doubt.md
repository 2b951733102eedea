# One file counted twice under two sources (B23)

**Found by** a tester of the ledger. It needed only `--id-scope source`.

**Cause.** Both had the same way of naming, although no name of one can be the other's.

**Fix.** They are rows named in another way, and need `disjoint_from`. A running feed goes on. An older test expected both to be saved, and now declares that first.

**Test.** `CountingByIdTest`.

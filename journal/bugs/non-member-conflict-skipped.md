# A payment to a non-member was skipped under a known id (B5)

**Found by** a tester of the ledger. A feed that numbered each day anew got 200, and lost the second day's rows.

**Cause.** `OWNED` meant both "adds weight" and "is no mirror", so only owned rows could conflict.

**Fix.** Under [the guards](rules-of-level-3.md), every row but a mirror conflicts, receipts from non-members too.

**Test.** `GuardsTest.aPaymentWithANonMemberConflictsAsAnOwnedOneDoes`.

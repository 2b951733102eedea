# A ring was steady on the word of a restored bank (OA8)

**Found by** a tester of operators' tools. A bank was restored from before the last round, and its four members of a ring were replaced. The ring was `steady`, and stayed dismissed elsewhere.

**Cause.** A bank that cannot compare was taken to have kept all that it could, and nothing marked the guess.

**Fix.** Such a lead is `uncertain`, counts as changed, and gets a new revision, so it comes back with its earlier note. Below level 3 only the revision rises.

**Cost.** After such a restore, every dismissed lead with an account at that bank was listed again, changed or not. That is now [mostly undone](restore-ends-dismissals.md). **Test.** `SuccessionTest`.

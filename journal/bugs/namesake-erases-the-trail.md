# A namesake erased a bank's trail (KC6)

**Found by** a tester of topics. The restored bank read by another `--header`, with no stop.

**Cause.** Both banks committed to `crosscut-north`. A reset of offsets, or a consumer of 0.5, overwrites the same text.

**Fix.** Trails also go to a group with no members, named after the bank's keys.

**Cost.** One more commit a step. Where the brokers forbid that group, `consume` says so and has only the shared one.

**Test.** `HistoryTest.aRestoredBankGetsWhatItHadAndNothingElse` overwrites the shared offsets.

# `trust` refused its own advice (HD1)

**Found by** a tester of members. `trust DIR --left south` failed for want of a certificate.

**Cause.** The command demanded at least one file.

**Fix.** It needs none. No cost.

**Test.** `ChangingMembersTest.aRemovedBankLearnsOfItAndTellsARebuiltHub`.

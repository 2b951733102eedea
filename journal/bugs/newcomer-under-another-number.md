# A newcomer was admitted under another number than its own

**Found by** the author of the same check in `crosscut admit`, who listed it as a limit.

**How it showed.** Over HTTP a bank gets the next number, whatever its own list says. It joined, could not take the members' list, and every round was refused.

**Cause.** Only the newcomer knew its number, and no member hears it before its admission.

**Fix.** The certificate of a bank below `joined:` names its number, and an admission under another gets 409. A folder's list cannot be changed, so the two stay in step.
Requiring `number` would have broken callers, and checked nothing. A certificate from release 0.5, or from the bank's own authority, names none and is taken as before.

**What is left.** With such a certificate the right admission and a wrong one are the same request, and the newcomer need not run yet. Refusing both would shut out a bank of 0.5 in the midst of an upgrade.

**Cost.** None.

**Test.** `ChangingMembersTest.aRemovedBankLearnsOfItAndTellsARebuiltHub`. `MembersTest` has what is left, as a known bug.

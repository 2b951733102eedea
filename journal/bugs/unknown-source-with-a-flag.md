# A flag let an unknown source pass (CA7)

**Found by** a tester of clients. `Cards` for `cards`, with `Outsiders`, was read by no profile.

**Cause.** The flags are folded into the batch's profile, so it seemed to bring its own.

**Fix.** Flags do not count as one, and a name that differs from a declared one only in case is always refused.

**Test.** `GuardsTest.noFlagMakesAnUnknownSourceKnown`.

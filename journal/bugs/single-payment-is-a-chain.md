# A single payment was a chain (V13)

**Found by** a tester of leads. **Cause.** With one pair, no passing account was "most" of them.

**Fix.** A flow of two accounts has the shape `pair`, and a reason of its own. That follows from its counts, so no format changes, and stored flows are mended too.

**Cost.** A tenth value of `shape`, only among watched flows. **Test.** `FlowsTest`.

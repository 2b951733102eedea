# A killed `up` left a node that `down` missed (O22)

**Found by** a tester of the operator's tools. A process's id can be recorded only after it has started.

**Fix.** Each process already carried a mark of its folder and name, to guard against reused ids. Where the recorded id finds nothing, the mark alone is now looked for.

**Cost.** Asking about a stopped node reads the machine's list of processes. **Test.** `ProcessesTest`.

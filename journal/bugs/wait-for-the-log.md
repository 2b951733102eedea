# A batch waited 15 s for the log

S9, found by a tester of saved data, with a hung disk. The documents promise 5 s.

**Cause.** `GroupCommit` allowed 5 s in its queue, and then 15 s for the entry.

**Fix.** One deadline of 5 s covers both. An entry stays in flight until the log answers, so batches that give up do not pile more onto it.

**Test.** `IntakeTest` covers the queue. The time itself was measured on a real node with a hung disk: 5.1 s. **Cost.** An overloaded bank answers 503 sooner.

# Watches that reach a merchant slowed its bank

**Found by** a tester of answers. With 500 followed payments that reached one merchant with 100,000 payers, its bank took 52 s of CPU time instead of 4 s.

**Cause.** `Sequels` counted and judged every link of the account once for each question.

**Fix.** An account's links are counted once, by direction, days and size (`Crowds`). Each question judges those kinds, of which there are some thousands however many pay. The second reading keeps 19 links of each kind that a question wants.

**Test.** `SequelsTest` asks 20,000 questions about 500,000 links. It asserts no time, and cannot run on the old code, which read the cut itself.

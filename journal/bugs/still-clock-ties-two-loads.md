# A test's still clock made two loads simultaneous

**Found by** CI, where `WithoutIdsTest.aKilledLoadResumesInAnotherOrder` failed on code that had passed it.

**Cause.** To model windows, the tests' banks had been given a clock that moves only overnight. An earlier load then seemed to have begun with the killed one, and so might have finished it, which is refused.
It showed only if the one batch that was saved lacked the rows that both files have.

**Fix.** That clock moves a millisecond with each entry. The product is unchanged.

**Test.** The same one, unchanged.

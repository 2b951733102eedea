# A busy host hid a hung rank

**Found by** `StalledRoundsTest`, on a machine that ran at under half its speed. The hub's only rank hung for two minutes, and the status stayed healthy.

**Cause.** It is inferred from the code, since the run left no log. One sign of work in 30 s resets the watch on progress, and a busy host gives three false ones:

- An engine that was held up for 300 ms was judged by its CPU time instead of its own count, and the switch itself looked like work.
- A thread that polls was caught between two waits.
- One poll cost over 5 ms in a look of 100 ms.

**Fix.** CPU time stands in only after 3 s of silence. A running thread counts only if it has not waited since the last look. A share of a core is judged over 2 s.

**Rejected.** Asking for work in several looks in a row. A rank on a slow disk computes in short bursts, and would be given up.

**Cost.** A frozen engine is killed after 13 s instead of 10.

**Test.** `ExertionTest`, for the second sign. The other two have no test of their own, since each needs a stall of a given length.

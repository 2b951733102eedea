# A hub restored in mid-round called a published round refused

**Found by** a tester of restores, as a lead, and then shown on real processes.

**How it showed.** The hub's backup was taken while round 2 ran. The round was published, and the hub was later restored while its banks were down. It refused round 2,
and went on saying so after the banks were back and served that clustering. With the banks up it had said `published`.

**Cause.** The hub took only an unknown ending from the banks, and only from one that knew a later version of its log. A bank that has restarted knows none.

**Fix.** A bank that serves a round proves that it was published, and that displaces any other ending.

**Still open.** Until it hears such a bank, the hub says `refused`, and for good if a later round was published too. It cannot tell its backup from its own disk after a
crash, where the refusal is right and is promised within 15 s. An overrule could tell it, but the log does not say which rounds were opened before one. That was not built.
A backup that is taken between rounds is safe.

**Tests.** `RestoredDataTest`, which also has the open part as a known bug. **Cost.** None.

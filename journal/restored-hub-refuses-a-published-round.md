# A hub restored in mid-round called a published round refused

**Found by** a tester of restores, as a lead, and then shown on real processes.

**How it showed.** The hub's backup was taken while round 2 ran. The round was published, and the hub was later restored while its banks were down. It refused round 2,
and went on saying so after the banks were back and served that clustering. With the banks up it had said `published`.

**Cause.** The hub took only an unknown ending from the banks, and only from one that knew a later version of its log. A bank that has restarted knows none.

**Fix.** A bank that serves a round proves that it was published, and that displaces any other ending.

That still left `refused` until the hub heard such a bank, and for good if a later round was published too. The hub cannot tell its backup from its own disk after a
crash, where the refusal is right and is promised within 15 s. But a restore ends in an overrule. So a request is now logged with the log's latest overrule, and a
round that is open from before another one has an unknown ending, which the hub takes from the banks.

**Tests.** `RestoredDataTest`, and `RestoredSitesTest.aHubRestoredInMidRoundDoesNotCallThatRoundRefused` on real processes.

**Cost.** An overrule of the hub ends its running round, which answers 404 until all banks have been heard.

**Still open.** A hub that is restored with no overrule is as before. `RestoredDataTest` has that as a known bug.

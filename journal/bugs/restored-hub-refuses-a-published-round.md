# A hub restored in mid-round called a published round refused

**Found by** a tester of restores, as a lead, and then shown on real processes.

**How it showed.** The hub's backup was taken while round 2 ran. The round was published, and the hub was later restored while its banks were down. It refused round 2,
and went on saying so after the banks were back and served that clustering. With the banks up it had said `published`.

**Cause.** The hub took only an unknown ending from the banks, and only from one that knew a later version of its log. A bank that has restarted knows none.

**Fix.** A bank that serves a round proves that it was published, and that displaces any other ending.

That still left `refused` until the hub heard such a bank, and for good if a later round was published too. The hub cannot tell its backup from its own disk after a
crash, where the refusal is right and is promised within 15 s. But a restore ends in an overrule. So a request is now logged with the log's latest overrule, and a
round that is open from before another one has an unknown ending, which the hub takes from the banks.

With no overrule, the disks say nothing, but the processes do: a hub of which some voter has run ever since the request was not restored. Voters pass that on, so a
rolling restart keeps it. Any other refusal, a cancel too, is logged as unconfirmed, and the round answers 503 with its cause until the banks settle it. One bank that had not
prepared rules a publication out, so an ordinary restart with one bank down is refused in 15 s as before. A bank that has prepared proves nothing: it may have missed the
commit, and it closes the round as soon as the restored hub says that none runs. So such a bank counts only together with all others.

**Options that lost.** Telling a copy by its inode alone, as banks do, misses a snapshot that is rolled back in place. Keeping the round open until a bank answers says `running`
for as long as the outage lasts, which is as false.

**Tests.** `RestoredDataTest`, with 300 seeded moments of backup and sets of absent banks, and `RestoredSitesTest.aHubRestoredInMidRoundDoesNotCallThatRoundRefused` on
real processes, with an overrule and without.

**Cost.** An overrule of the hub ends its running round, which answers 404 until all banks have been heard. The log's refusal has a new field, which older entries lack.

## A quick restart is no restore

**Found by** the script for late refusals (K13), which that fix had broken: a hub that restarted whole while it was cut off told no ending in 90 s.

**Fix.** The `Diary`, which each voter rewrites three times a second, now holds its own inode and the rounds that its voter has followed. A process that finds that very
file, less than 13 s old, goes on from it. A backup has another inode, and a snapshot that is rolled back in place has an old page. To pass for a restart, a snapshot, the
publication, the stop, the rollback and the start must all fall within 13 s, with no overrule. Even then the first bank that is heard corrects the ending.

A lease would be exact: publish nothing within 13 s of a page that shows an outage. It covers only restarts late in an outage, and delays sound rounds, so I did not build it.

**What stays.** After a longer stop the disks are, byte for byte, those of a snapshot from before a publication. No answer but 503 is right for both, until a bank is heard.

**Tests.** `JurorTest`, which also has the longer stop as a known bug.

# The trouble of a refused round came and went wrongly

**Found by** a tester of rounds under faults. After a refusal for memory, a pause of 12 s at a worker made `status --check` pass. After a change of leader it failed
until a publication, whatever was mended. One oversized `textbook` request failed it too, though ordinary rounds fitted.

**Cause.** `LastRefusal` took a node that had been silent for one that had restarted. Only a leader reviewed it, but an old leader went on reporting it. And it took
every request to be like the next.

**Fix.** The note has each node's process, so only a new process or a node that the round could not have clears it. It travels with the leader's bulletins, and only
the leader reports it. An oversized request still fails the status until the next publication. An exception for it, by k and method, was built and taken out again: `StalledRoundsTest` requires the trouble, and the next request may be the same.

**Cost.** One more field in a bulletin, within a site.

**What is left.** A restart with the same heap clears the trouble until the next refusal.

**Tests.** `LastRefusalTest` and `OutgrownRoundTest`.

# A clerk was removed with a change that only it had logged

**Found by** seeds 862785, 872649 and 875426 of `MembersTest`.

| Seed | How it showed | Cause |
|---|---|---|
| 875426 | A member left nine seconds after the others had gone on with it. | A clerk logged its removal just as it was cut off, and was removed in turn. The standby later merged both lists. |
| 872649 | Two consortia | The hub that knew of a departure was emptied. The leaver and a bank that had missed it then removed its clerk. |
| 862785 | Two banks removed each other. | A hub logged which of two banks it had left alone only if it had a [muster](parted-banks-remove-each-other.md) of just those two. With no standby it also acts on an older one. |

**Fix.** Before a clerk is told of a change, it and each mover log a *pledge* that names the clerk. Removing that clerk takes the word of all other banks, so any hub hears of the pledge.
While one is open, the clerk is removed only once it has been heard, or given up by the hub's operator. A pledge ends with its change or its clerk. Each change passes on the open ones, so a leaver takes none away.
For the third seed, the older muster now gets the heir.

**Rejected on paper.** Refusing to merge two lists that contradict each other leaves a standby with the wrong one for good. Having the next hub complete a pledged change needs no operator,
but a pledge whose letter was lost could then remove a bank months after the words were withdrawn. That a72a0424's answers of leavers caused the first seed was a wrong guess.

**What stays.** Banks that the operator has [given up, and that run on](removed-banks-take-a-rebuilt-hub.md). A bank below level 3 logs no pledge.

**Cost.** One more round trip and log entry for each change. A clerk that is lost within that moment needs `promote --without`. So does one that is lost later, if the pledged change was withdrawn just then and has not come about since.
The entries `Pledged` and `Bequeathed` are new at level 3.

**Tests.** Five scenes in `FormerMembersTest`, which all failed before. The seeds' schedules have shifted, so the scenes are the evidence.

The simulation dropped a site's proposed entries at every plain restart. Its tests now restart both with and without them.

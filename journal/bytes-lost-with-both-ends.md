# Bytes were lost with both ends of a link (K15)

**Found by** the simulation, and shown on real nodes by a tester of rounds. With every site's only voter killed six times after the uploads, a round
was published at 3,535,057 bytes against a bound of 2,708,178. Its manifest stated 703,913.

**Cause.** Counts lived in memory, and were logged only with a retry or the commit.

**Fix.** A leader's `Purse` logs a figure in its own site's log, and lets messages leave only below it. A site has sent at least what its other
processes reserved plus what this one's meter shows. A new leader of the hub allows nothing until every bank has said that. The same script now ends in
a refusal at 2,508,305 bytes.

| Option | Why not |
|---|---|
| Log grants at the hub | Each burst of messages would wait for a round trip between sites. |
| Reserve the whole allowance | One death would use up a site's share, and the manifest would state several times the truth. |
| Reserve for each tenure | A voter that leads again knows its own count. By process, thirty elections among three voters lose three margins. |

**What failed.** The stricter simulation broke in 1 of 4,000 schedules: a bank's last message came after its last report, and the larger of two
totals hid it. The hub now counts what a prepared bank had queued. Telling each session only at the bank's own steps left a restored hub without them.

**Cost.** A message that outgrows the margin waits for one write of its site's log, and a large upload for one a step. A leader's death may overstate the
count by a step. A site that cannot write its log sends no data, and the round is refused for that after 30 s. I did not time it.

**Still open.** Until the vertices are counted, the bound is that of all known accounts. A lower bound exists only once a bank has built its share.
Going by it would refuse a large round for a few early faults, and I did not build it. Handshakes are sent before they are logged.

**Tests.** `NoByteIsMissed` in the simulation now excuses only a sender that was restored from a backup. `RoundSimulationTest` shows the open case.

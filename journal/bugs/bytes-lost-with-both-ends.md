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

Handshakes are sent before they are logged.

**Tests.** `NoByteIsMissed` in the simulation now excuses only a sender that was restored from a backup.

## The bound was that of all known accounts

**Found by** the simulation, for a round whose attempts all fail before the vertices are counted. A counting relay on every route then showed that it
takes no fault. Nine banks without mirrors, 99,800 vertices, ids of 128 hex digits and ε = 0.99: 4,486,934 bytes crossed before the refusal, against a bound of 2,870,653.

**Cause.** The hub dealt out the bound for an upper limit on n. A payee counts there once for each bank that pays it, and so does an account whose transfers were
reversed. Reading the code gave a second cause: each site got what it had queued plus a share of the rest, and a large queue was granted out of shares that others still held.

**Fix.** The hub goes by a lower limit, which rises in three steps, and each site logs it with the bytes that it reserves. `Grants` takes an
allowance for spent until its site reports a lower one. The same round now sends 2,623,120 bytes.

| Step | Why it is needed |
|---|---|
| A bank's leader reads its first 131,072 positive pairs | It needs no team, so a large round that fails early still has megabytes to wait with. |
| Ranks count their own vertices, and then each peer's payees (`Census`) | Without mirrors, ids cross before the exact count does, and the ids set the bound that they must fit. |
| The headers of the uploads, as before | They are exact. |

Tokens alone can outweigh the bound for what is sure before they come, where few accounts pay many. So banks read their peers' lists in the
order in which the hub lets them go, and count after each. Six banks and 300,000 accounts, of which one in 20 pays, are published at ε = 0.9 with 88% of the bound.

With all three sites' only voters killed twice during the merge, the relays counted 451,632 bytes and the manifest stated 461,942.

**What failed.** I first made a change of allowance news in both directions. A deposed leader and its successor then drove each other, and the simulation never ended.
A bank now confirms an allowance with its next heartbeat.

**Cost.** A round whose ids cannot fit is refused 40 s later than before. A round near its bound may wait a second or two while the hub takes room back. A bank's leader reads those pairs
at each attempt, beside the team, and a rank mends its guesses one peer at a time. I did not time it.

**Tests.** `RefusedTrafficTest`, `GrantsTest`, `RoundSimulationTest`, and the count in `AlignmentTest`.

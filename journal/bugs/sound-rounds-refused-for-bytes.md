# Sound rounds were refused for their bytes (Q2, Q7, D8, Q5, K16)

**Found by** testers of answers, of rounds and of plain use.

| Case | Cause | Fix |
|---|---|---|
| Long ids and no mirrors (Q2) | Each payer sent all its payees' ids, priced at 5 bytes each | Payers list tokens of 3 or 4 bytes, and each unknown id is asked of one. The test's round now sends 1.29 MB, of a bound of 2.96. |
| ε of 0.95 (Q7) | The sample stopped shrinking at 0.7 | It goes on. At 0.99 the uploads fell from 1.20 to 1.02 MB, and each hard graph stays within ε. A dense graph with no home banks fits since banks [send support](../boundary-bound.md#when-most-pairs-cross). Graphs denser than the test's were not tried. |
| A slow round (Q5) | Each heartbeat repeated the whole state as JSON | `Shorthand` deflates it against those before, to about 80 bytes with TLS. Reports carry one total, not each session. |
| 64 banks (D8) | 3.5 kB a pair, and 48 KiB a bank kept back | The same; pings every 2 s above 16 banks; no fingerprint on a short message; short offers for small sets; a reserve that follows the number of banks |
| Changes of leader (K16) | Signals, and four handshakes a session | The same, and further lanes open only for bulk. A change that keeps its sessions costs two banks about 4 KB. |

**What failed.** Shorthand alone got 1 of 3 rounds with 64 banks published, and took K16 from 10 changes to 18. It took Q5 from 80 s to 380.

**A second pass at waiting.** A heartbeat cannot be spared: a lost site must show within 10 s, and TCP's keep-alive is answered by a paused node's kernel too. So
waiting costs bytes in proportion to its time, and only the rate can fall. I did not count heartbeats in a round as idle: the link process counts them, and so would any outside meter.
Once they have used 1/32 of the bound they now come every 3 s, a directive answers each report, and the gateway's probes wait as much longer. The slow round
is published after 622 s with 318,811 bytes, of a bound of 456,520. The cost is that a stall of 3 s may then mark reads stale, and one of 10 s end the round.
A new leader of the hub also told every bank of each bank that it came to hear, which was quadratic. K16's 30 changes take about 180,000 bytes of 302,007, as they did before this pass.

**A third pass: the pairs.** With nine banks two thirds of a waiting round's bytes were pings between banks, and with 64 nearly all. Slower pings cannot keep the 10 s, so once they have used an eighth of the bound they stop.
The hub still watches every bank. A link rests only after it has proved to work, a bank answers whoever still pings it, and all links wake when the hub is lost or every site waits, so a refusal still names its true cause.
Nobody would see a resting link break, so banks mark their reads stale meanwhile. A refusal would have left that mark until the next publication.
With nine banks on 3,750 accounts and a starved hub, the rate fell from 1,755 to 590 bytes a second after 140 s. The round was published after 882 s with 1.09 MB, of a bound of 1.36.
Two things leaned on pings. News of a retired node went only in answer to a signal, and a hub's leader took banks that missed nobody for proof that its own route was broken.

**64 banks were not measured again.** They did not come up on four shared cores.

**Quality above 0.7**, by `table --accounts 20000 --mirrors with`, on three of its graphs and one seed:

| Graph | ε | Measured error | Bytes a vertex | Adjusted Rand index | Result |
|---|--:|--:|--:|--:|---|
| `density-1` | 0.99 | 0.81 | 24 | 0.991 | Holds |
| `hashed-banks` | 0.99 | 0.25 | 38 | 0.995 | Holds |
| `mixing-40` | 0.99 | 0.75 | 23 | 0.700 | **The grain is 0.903 of the planted one** |
| `mixing-40` | 0.7 | 0.49 | 27 | 0.860 | Holds |
| `mixing-40` | 0.5 | 0.34 | 31 | 0.863 | Holds |

So the smaller sample costs quality. A bank now goes beyond 0.7 only if its part of the bound has under 38 bytes an account. That mends this case, and not one of twice its size. The dense graph with
no home banks sends 34 bytes a vertex at 0.99, of which 27 are the upload, where the bound grows by 16.

**Turns ignored the ids.** With groups, the hub paced the banks' turns as if the alignment had cost nothing, so long ids and turns together could pass the bound. Banks now report what they sent.
It counts only where the round would not fit, so mirrors change no other round's labels.

## What stays, and why

**Waiting.** Each bank and the hub must hear each other within 6 s, so that the stale mark comes in 10. TLS in the JDK adds 38 bytes to the shortest signal, and a watermark takes about 140 every 10 s.
Even signals of one byte every 5 s would thus cost a bank 30 bytes a second, and fill its 128 KiB in 73 minutes. The rate is now 65. Intervals that grow would cost only a logarithm of the
time, but would notice a paused bank later than 15 s.

**Changes of leader.** One at the hub costs 1.8 KB a bank, its 2.3 s of heartbeats included. K16's round on 1,000 accounts is refused at the 55th, and a round has only 64 attempts.
If each new leader must shake hands too, that is about the 15th by arithmetic.

**Ids.** A bank must learn an id to label it, and data sent between rounds counts too. In the test's graph 11,456 of 29,950 accounts are unknown to their banks, and 128 random hex digits hold 64 bytes.
That is 24.5 bytes a vertex. At ε = 0.99 the whole bound allows less from about 175,000 to 16 million vertices, so no protocol can publish those rounds. At the test's size the ids hold 0.73 MB of a bound of 1.63, and ours
sends 1.68 MB, of which 1.31 align. Perfect coding of the ids would save about 0.1 of the 0.49 that must go.

**A dense graph with no home banks.** I tried a smaller sample: every rate as for a multiple of ε, and the limit on the measured error unchanged. This is the test's graph of 60,000 accounts at nine banks, with ε = 0.99:

| Multiple | Bytes a vertex | Edges a vertex | The merged graph's range | One bank's error | Its repairs |
|--:|--:|--:|---|--:|--:|
| 1 | 34.4 | 11.5 | 0.66 to 1.32 | 0.51 | 0 |
| 1.5 | 28.6 | 8.8 | 0.58 to 1.55 | 0.78 | 0 |
| 2 | 28.2 | 8.6 | 0.55 to 1.57 | 0.85 | 5 |
| 3 | 28.0 | 8.5 | 0.53 to 1.56 | 0.87 | 8 |
| 6 | 32.4 | 10.6 | 0.64 to 1.51 | 0.82 | 11 |

The bound grows by 16.2 bytes a vertex there, and 7.5 go to other messages than the upload. That leaves about three edges a vertex. But each bank must keep its own share within ε, so its repairs put back
whatever falls below 8.5. The saving of a sixth would mend few graphs, and a smaller sample has already broken the grain, so I left the sampler as it is. That shows a limit of this sampler, not of every one.

## Cost and tests

**Cost.** A list of tokens takes one more round trip than a list of ids. A direct session's first upload begins on one lane of three. Above 16 banks,
two banks may be parted for a second less before that shows. Tokens are now alike for all payers, who had the key to them anyway.

**Tests.** `BytesOfSoundRoundsTest`, with one open case; `ShorthandTest`; `AlignmentTest`; `LongWaitTest`; `HushedRoundTest`; `TurnsTest`; `LooseEpsilonTest`, for the grain. The fault test's checker no longer excuses a refusal for bytes.

## What uses the bound, beside the graph

| In release 0.5 | About |
|---|---|
| Waiting | 160 bytes a second for each bank, and 100 for each pair of banks that ping each other |
| Waiting on, once that has used 1/32 of the bound | 70 bytes a second for each bank, and 33 for each pair |
| Waiting on, once the pairs have used 1/8 of the bound | 70 bytes a second for each bank |
| A standby | 100 bytes a second for each bank, and the outcome once |
| A new leader at the hub | 2 KB a bank, three times that if it must shake hands, and what no rank had read |
| An account that its own bank has never seen | Its id once, coded, and 3 or 4 bytes for each bank that pays it |
| What the hub keeps back for heartbeats and elections | 25 KiB a bank, or 53 with 256 banks, and 1.5 times the outcome |

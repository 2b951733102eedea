# Sound rounds were refused for their bytes (Q2, Q7, D8, Q5, K16)

**Found by** testers of answers, of rounds and of plain use.

| Case | Cause | Fix |
|---|---|---|
| Long ids and no mirrors (Q2) | Each payer sent all its payees' ids, priced at 5 bytes each | Payers list tokens of 3 or 4 bytes, and each unknown id is asked of one. The test's round now sends 1.29 MB, of a bound of 2.96. |
| ε of 0.95 (Q7) | The sample stopped shrinking at 0.7 | It goes on. At 0.99 the uploads fell from 1.20 to 1.02 MB, and each hard graph stays within ε. |
| A slow round (Q5) | Each heartbeat repeated the whole state as JSON | `Shorthand` deflates it against those before, to about 80 bytes with TLS. Reports carry one total, not each session. |
| 64 banks (D8) | 3.5 kB a pair, and 48 KiB a bank kept back | The same; pings every 2 s above 16 banks; no fingerprint on a short message; short offers for small sets; a reserve that follows the number of banks |
| Changes of leader (K16) | Signals, and four handshakes a session | The same, and further lanes open only for bulk. A change that keeps its sessions costs two banks about 4 KB. |

**What failed.** Shorthand alone got 1 of 3 rounds with 64 banks published, and took K16 from 10 changes to 18. It took Q5 from 80 s to 380.

**A second pass at waiting.** A heartbeat cannot be spared: a lost site must show within 10 s, and TCP's keep-alive is answered by a paused node's kernel too. So
waiting costs bytes in proportion to its time, and only the rate can fall. I did not count heartbeats in a round as idle: the link process counts them, and so would any outside meter.
Once they have used 1/32 of the bound they now come every 3 s, a directive answers each report, and the gateway's probes wait as much longer. The slow round
is published after 622 s with 318,811 bytes, of a bound of 456,520. The cost is in the [guarantees](../docs/guarantees.md#how-bytes-are-counted).
A new leader of the hub also told every bank of each bank that it came to hear, which was quadratic. K16's 30 changes take about 180,000 bytes of 302,007, as they did before this pass.

**64 banks were not measured again.** They did not come up on four shared cores. In one process their messages hold 2.5 MB. Framing adds about 1.9 and the hub keeps back 2.6, so by
arithmetic the bound of 9.5 leaves some 35 s of pings.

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

**What stays.** Heartbeats count, and TLS makes each at least 47 bytes, so a round that waits long enough still meets its bound. A bank must learn
an id to label it, so random ids that hold more bytes than the bound cannot fit under any protocol. With ε near 1, a dense graph with no home banks needs a smaller sample
than this sampler draws, and I did not try another.

**Cost.** A list of tokens takes one more round trip than a list of ids. A direct session's first upload begins on one lane of three. Above 16 banks,
two banks may be parted for a second less before that shows. Tokens are now alike for all payers, who had the key to them anyway.

**Tests.** `BytesOfSoundRoundsTest`, with the two open cases; `ShorthandTest`; `AlignmentTest`; `LongWaitTest`; `LooseEpsilonTest`, for the grain. The fault test's checker no longer excuses a refusal for bytes.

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

**What stays.** Heartbeats count, and TLS makes each at least 47 bytes, so a round that waits long enough still meets its bound. A bank must learn
an id to label it, so random ids that hold more bytes than the bound cannot fit under any protocol. With ε near 1, a dense graph with no home banks needs a smaller sample
than this sampler draws, and I did not try another.

**Cost.** A list of tokens takes one more round trip than a list of ids. A direct session's first upload begins on one lane of three. Above 16 banks,
two banks may be parted for a second less before that shows. Tokens are now alike for all payers, who had the key to them anyway.

**Tests.** `BytesOfSoundRoundsTest`, with the two open cases; `ShorthandTest`; `AlignmentTest`. The fault test's checker no longer excuses a refusal for bytes.

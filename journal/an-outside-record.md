# An outside record of the promises

The [fault test](fault-test.md) shares its language and libraries with the product. Before release 0.5, a separate recorder in Python, which is
not in this repository, held the new paths to the [guarantees](../docs/guarantees.md). It found no broken promise.

## Method

Two banks and a hub had three voters each, as real processes on eight cores of a machine with a load average of 100 to 260. The graph had 12,000 accounts and k = 8.
Clients recorded every request and reply. The checker rebuilt each snapshot from the acknowledged positions, and compared exact totals, vertices and cluster tables.

- **Ids and versions:** three feeds a bank sent overlapping names in three versions, in any order. A version may change the amount, accounts or day, or cancel.
  The rows of an unanswered batch went again under another key, and the first key was settled later. A model predicted the receipts.
- **Offsets:** the same feeds sent overlapping ranges of one stream.
- **Files:** overlapping exports of three days, with ids and without, were killed once or twice and loaded again. A file's positions are unknown, so its rows pay
  10⁻⁹ or 10⁻¹⁶ and a checksum. The digits of a manifest's exact amount then count them.
- **Two hubs:** they took turns, mostly in mid-round, while a second client kept asking the one that stood by.

Seven errors were planted in a record, such as a lost file row or a number given twice. The checker caught all.

## Results

| Seed | Paths | Seconds | Faults | Transfers by key | By id or offset | Corrections | File rows | Loads killed | Published (rebuilt) | Refused |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 501 | Keys, and all disk faults | 328 | 29 | 363,977 | | | | | 7 (7) | 0 |
| 502 | All, one hub | 254 | 20 | 193,193 | 16,323 | 4,123 | 192,000 | 8 | 7 (7) | 3 |
| 503 | All, two hubs | 420 | 16 | 318,767 | 31,614 | 7,824 | 240,000 | 11 | 17 (17) | 15 |
| 504 | All, one hub | 281 | 30 | 205,984 | 19,112 | 4,599 | 264,000 | 12 | 10 (10) | 3 |
| 505 | All, two hubs; incomplete | 283 | 16 | 167,513 | 26,148 | 6,499 | 720,000 | 8 | 23 (9) | 9 or more |

The 111 faults were 20 kills or restarts, 12 graceful stops, 10 pauses, 7 cut links, 11 empty, 8 old and 4 damaged disks, 6 power cuts, 9 lost or old disks
beside a lagging voter, 8 bad running disks, 3 clock jumps and 13 promotions. A promotion took 7 to 32 s, and a graceful stop at most 1.8 s.

After the last fixes to the log, seed 506 ran with one hub: 25 faults, 176,441 transfers, 8 rounds published and 3 refused, and 4,913 reads. Every check held.

## What went wrong

- Seed 501 first showed 269 reads without a stale mark. The checker took a second voter's restart for an outage, but the bank saved 102 batches meanwhile, as it
  [now may](bugs/second-restart-stops-the-site.md). It also blamed a killed voter for not refusing a round. With both rules corrected, the same record holds.
- In seed 505 the second client published rounds faster than the recorder exported them, and a site keeps only seven. The recorder waited for those that were gone, and was
  stopped. So 14 clusterings were not rebuilt, and the last check of recovery is missing. Every clustering that was read is one that a hub listed as published.
- `promote` and `declare` printed the JVM's warning about the Vector API, which the launcher gave to every command that it did not list. It now lists those that compute.
- Once, a download that broke off made Javalin log an error with a stack trace. That is not fixed.

## Deaths at each stage, workers and privacy

Later runs used three banks of three voters, 10,000 to 40,000 accounts and k = 6, on 4 to 18 shared cores. Seeds 8204 and 8206 had two banks.

- **Stages:** a watcher read the leader's log, and killed the computing node or its engine as a stage began. Over all runs, both kinds of death struck each of a bank's
  16 stages and the hub's 13. Lowered thresholds brought in porters and early uploads.
- **Damage:** as the leader named the voter that computes, one of that voter's segments was flipped, zeroed, cut short or deleted.
- **Privacy:** captured links, the hub's files and its replies were searched for account ids, and for planted transaction ids, dates and exact amounts in 11 encodings.
  Lists of ids and of flow links were decoded, with the product's own readers.

| Seed | Commit | Paths | Faults | Rows sent | Published | Refused |
|---|---|---|--:|--:|--:|--:|
| 8101 | 3688fb85 | Stages, at workers | 8 | 533,898 | 6 | 0 |
| 8102 | 3688fb85 | Damage, at an idle follower | 21 | 221,215 | 15 | 0 |
| 8103 | 8bf4c8e3 | Stages, at voters | 36 | 286,245 | 18 | 0 |
| 8104 | 8bf4c8e3 | Damage | 26 | 161,098 | 15 | 0 |
| 8201 | 674d5a94 | Stages, at voters | 44 | 302,010 | 21 | 0 |
| 8202 | 674d5a94 | Stages, at workers | 36 | 215,859 | 20 | 0 |
| 8203 | 674d5a94 | Damage | 34 | 158,168 | 19 | 0 |
| 8204 | 674d5a94 | Window, voters, members, standby, restore, levels, Kafka | 27 | 255,661 | 10 | 1 |
| 8205 | 674d5a94 | Stages, at leaders and followers | 17 | 152,145 | 10 | 0 |
| 8206 | 674d5a94 | Keys, outages and deadlines | 28 | 196,429 | 5 | 6 |
| 8207 | 674d5a94 | Crashes and lost disks beside workers | 15 | 115,995 | 8 | 0 |

Every clustering matched the model, and no death at a stage or damaged segment cost a round. In 17 exported sparsifiers the quadratic form was within 0.64 to 1.37 of the true one.
The search found nothing in 166,979 captured messages of 96 MB, 752 files of the hub and 924 of its replies. Each of the 312,637 ids that crossed went from a payer's bank to its own.
The hub got at most one flow pair for 62 accounts.

- A voter that mends its ledger goes back to an older state. Eight times it answered 404 for a pinned case, always with `Crosscut-Behind`. The recorder counts that as broken,
  but [the header allows it](../docs/http.md), and every voter had every case at the end. A 503 would be plainer.
- Seed 8102 missed its aim. It restarted the voter before damaging it, so the leader gave the round to the other follower.
- Seeds 8101 and 8102 showed another bank's ids in a bank's audit log. The recorder's own reader had looked them up there.

## Not covered

One-way links and a takeover by timeout. Quality was held only against the planted communities. With two hubs, no deadline was checked while a promotion ran.
The older release was the same build, held to a lower level. Only segments were damaged under a round, since these small ledgers had no other file in use.
Entropy-coded messages other than ids and flow links were searched only as bytes.

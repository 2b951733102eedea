# An outside record of names, files and two hubs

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
  [now may](second-restart-stops-the-site.md). It also blamed a killed voter for not refusing a round. With both rules corrected, the same record holds.
- In seed 505 the second client published rounds faster than the recorder exported them, and a site keeps only seven. The recorder waited for those that were gone, and was
  stopped. So 14 clusterings were not rebuilt, and the last check of recovery is missing. Every clustering that was read is one that a hub listed as published.
- `promote` and `declare` printed the JVM's warning about the Vector API, which the launcher gave to every command that it did not list. It now lists those that compute.
- Once, a download that broke off made Javalin log an error with a stack trace. That is not fixed.

## Not covered

Workers, five voters, one-way links, windows, the horizon, a takeover by timeout, the sparsifier's error and privacy. Quality was held only against the planted communities.
With two hubs, no deadline was checked while a promotion ran.

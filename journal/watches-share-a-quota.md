# Watched accounts lost their flows, and took others' (E5, E6, V8, V9, V10, V16)

**Found by** a tester of leads and a tester of the engine.

| Seen | Cause |
|---|---|
| Two watched giants emptied the main list (E5) | All their links went first in the pool |
| Payments of 80 gave no flow (E6) | The peer's pool had only its largest links |
| A flow had 100 and lacked 90,000 (V8) | The hub dropped a lone payment, and unlike amounts are always lone |
| 8 of 12 watched accounts had none (V9) | Strangers' links outscored their own for the quota |
| Busy flows left the list (V10) | Watched links came out of that list's quota |
| Another bank's watches took a flow (V16) | A link was charged to its payer's bank |

All six come from sending watched links through the lists' pool, scores and quota. The hub's one pair for 50 accounts is promised, and the lists use all of it, so a fixed share for watches would have cost the busy list two thirds of its links every night.

**Fix.** From level 3 the hub has no part. A bank reads its watched accounts' links from the cut (`Dealings`), and always shows the 16 largest. It asks the bank at each far end what continues them, which asks the next (`Tracing`).
Each bank names its own accounts by pseudonyms, so one that is reached twice is one node. The bank ranks and remembers these flows itself, one for each account, and `Omissions` says what was cut.

**Cost.** A bank that watches, or is asked, reads the cut up to three more times, and the asked accounts' shards up to three times. This was not timed at full size. Each pair of peers swaps two more small messages, or three with over nine banks.
Watched flows get new ids once. Beyond its own accounts' counterparties, the bank can only count other banks' members, so one that replaces another there is no change. The old way stays for rounds at level 2.

**Test.** `FlowsTest`.

# Naming ghosts

Each bank must agree with each peer on the set of the peer's accounts that its customers pay. The
stand-in has 4.37 million such ghosts, 1.3 a vertex, and dense graphs have nearly 7 a vertex. The
first version (dd4774b) sent every id. That cost 17 bytes a vertex on the stand-in, more than the
rest of the round, and got a graph with banks assigned by hash refused for passing the bound.

## The race

Bytes a ghost on the stand-in, all messages and both ways. Late mirrors were simulated by dropping
payees at random from the guess.

| Way | Whole mirrors | 0.1% late | 1% late | 10% late | None |
|---|---|---|---|---|---|
| Every id, plain | 13.0 | 13.0 | 13.0 | 13.0 | 13.0 |
| A 64-bit token each (not built) | 8 | 8 | 8 | 8 | 8 |
| Digest, then ids sorted and entropy-coded | 0.006 | | | | 2.67 |
| Digest, then an invertible table | 0.006 | 0.028 | 0.17 | 1.61 | 16.1 |
| Digest, then the cheapest of those two and a filter with a table (kept) | 0.006 | 0.028 | 0.17 | 1.47 | 1.47 |

The two middle ways are the kept code with its other choices switched off. Whole mirrors take one
one-way trip, and the other columns three. Bytes a vertex with 100,000 accounts and no mirrors:

| Graph | Ghosts a vertex | Plain ids | Coded ids | Kept | One-way trips |
|---|---|---|---|---|---|
| Default density | 1.4 | 17.9 | 4.5 | 2.5 | 3 |
| 16 times the transfers | 6.7 | 86.6 | 18.1 | 6.1 | 3 |
| Banks by hash | 5.7 | | | 6.2 | 3 or 5 |
| 15% of accounts known only to their payers | 1.4 | 17.6 | 4.5 | **7.3** | 7 |

With whole mirrors the first, second and last cost 16,200 bytes, 0.16 a vertex or less.

Two things surprised us. Sorted ids of ten digits code to under 3 bytes, which beats any token long
enough to trust alone. So tokens pay only when they are short and something else mends their
mistakes. And a dense graph is the cheap case for a filter: when a peer pays most accounts, few are
left to be false positives.

The last row is a loss. The payee's bank cannot know how many payees it lacks until its first table
has failed, so it pays for a filter, two tables and the ids.

## What privacy ruled out

- **Both banks sending digests at once** would let each skip waiting for a verdict. But a digest of
  the mirrors can be tested against guessed ids. So sets are described in one direction only, and
  the payer's bank answers requests in the background while its round goes on.
- **Reporting the short tokens that matched nothing, or several accounts,** would mend the last row
  above. It also tells the payer that some account it does not pay has a given token. The table
  finds exactly the lacking payees, at about 16 bytes each.
- We first meant to send ids only for accounts that the peer lacks. The peer ends up knowing the
  whole set anyway, so that protects nothing, and finding which are lacking costs five times the id.
  All ids go when they are cheaper by 4 KB or more.
- Bucketed digests were priced and not built: one wrong account costs its whole bucket, and another
  round trip for each level.

## Time

| Keyed hash of 1.8 million 12-byte names, one thread | Cold | Warm |
|---|---|---|
| HMAC-SHA-256, JDK | 600–745 ms | 555–673 ms |
| SipHash-2-4, Guava | 278–430 ms | 197–231 ms |
| SipHash-2-4, Bouncy Castle (since replaced; see [a bank's work](bank-round.md)) | 97–100 ms | 80–91 ms |

| All nine banks of the stand-in, warm, CPU-seconds | Whole mirrors | 1% late | None |
|---|---|---|---|
| Every id, ordered by HMAC (dd4774b) | 11.4–13.5 | | |
| Tokens hashed under each pair's key (f28bf89) | 2.7–3.1 | 7.5 | 10.2–10.4 |
| Tokens scrambled from one hash of each account (c235acd) | 2.6–2.7 | 4.5 | 4.9–5.2 |

Finding the mirrors' payees adds about 1 CPU-second. Most of what is left is cache misses on names.
Fetching them in batches ahead of the hash gave 2.0–2.7 in one run and 2.6–2.7 in another, which is
hardly more than noise.

The aim was 0.15 s of wall time. The best seen was 0.33 s, for all nine banks at once on 32 cores
under a load of 80 to 100 from other work. In a cold JVM the same step took 9 to 33 CPU-seconds and
about 4 s, so it depends on the node's rehearsal. It runs while resistances are estimated.

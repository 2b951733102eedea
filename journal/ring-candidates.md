# Ring candidates

**Problem.** With 200 planted rings and k = 100, at most 100 can be clusters. `verify` showed 45% of
them among the clusters and islands. The rest hide in clusters of 20,000 accounts.

All figures are on 100,000 accounts with 200 rings (cycles, fan-in, fan-out, scatter-gather), unless
stated. A ring is found if a candidate shares 80% of their union with it.

## The search

The solver's heavy groups stop at k, need five members, and choose by conductance alone. We kept their
first half, the bounded set of heavy edges, and replaced the second by a single-linkage tree from which
a dynamic program picks disjoint nodes. We first sketched a fully distributed search, by peeling and
connected components at a few thresholds, and did not build it: sampling lifts light edges to similar
weights, so we expected a giant component to swallow any ring with one stray payment. Gathering is
bounded at 4.2 million edges; on the stand-in 71,000 arrive.

The planted rings are easy, so we tuned on harder ones too: payments scaled to 0.3, and each pair's
amount multiplied by a log-normal factor with σ = 0.5 or 1. Rings found, of 200 (`5c518f2` has the
switches; the last three rows also have the rule on links, below, and the last has no filter for busy accounts):

| Rule | As planted | Exactly the members | × 0.3 | σ = 0.5 | σ = 1 |
|---|---|---|---|---|---|
| Worth × evenness^0.25, gap 3 | 199 | 109 | 168 | 178 | 153 |
| × evenness^0.5, gap 3 | 199 | 148 | 178 | 178 | 138 |
| × evenness, gap 3 | 200 | 169 | 192 | 178 | 89 |
| No evenness, gap 5 | 186 | 51 | 146 | 184 | 148 |
| × evenness^0.5, no gap rule | 193 | 147 | 176 | 199 | 143 |
| **× evenness^0.5, gap 5** | 199 | 149 | 180 | 198 | 141 |

- **Conductance alone pads a ring.** Any account whose largest payment goes to a member lowers it.
  Evenness of the joining links keeps most of them out, at the price of truly uneven rings. The square
  root is a compromise.
- **Two rings and a stray payment** have the conductance of each ring, so only a rule on the gap parts
  them. At a gap of 3 from the weighted mean link it also broke uneven cycles: 28 of 50 at σ = 0.5.
  At 5 from the plain mean, 48.
- **A wrong guess.** We filtered out busy accounts, expecting one large payment to bury a ring. Recall without it
  was the same to within a few rings, so it went. It is in `5c518f2`.
- **Still poor:** at σ = 1 only 8 of 50 cycles come out whole.
- Single linkage cannot see a clique of ordinary payments. Small clusters and islands are therefore
  proposed as they stand, unless linked groups already hold most of their money.

On six seeds that we had not tuned on: 194 to 200 found, all within the first 200 ranks. By shape,
of 300 each: cycles 297, fan-in 296, fan-out 297, scatter-gather 292. On the stand-in's size, 200 of 200.

## Chance groups cost bytes

Heavy-tailed amounts make many triples of two large payments. On the plain graph with 10 rings they
filled the list, and every candidate costs about 200 bytes. Letting a group leak only 15% for each link
beyond its first cut them without losing a ring:

| Leak allowed a link | Candidates | Bytes a vertex for lists, sums and the whole outcome |
|---|---|---|
| No rule | 336 | 0.72 |
| 20% | 183 | 0.53 |
| **15%** | 135 | 0.47 |
| 10% | 81 | 0.40 |

About 0.1 of each figure is the cluster table. With 200 rings it is 0.87, as 7% of all accounts must be
named to their banks. On the stand-in's size it is 0.07.

## What a paying bank is told

A candidate's cut includes payments into it, and only the payer's bank has those. Telling only banks
with a member would hide a lead from the others, but they own a median 29% of a ring's cut (41% at the
90th percentile), which would then come from the sample. Conductance is promised on the snapshot, so
every paying bank gets the ghosts, without the group's number, and stores nothing. We decided against
decoys: their sums would give the hub the amounts of unrelated pairs.

Many of these sums cover one pair. At 0.4% they would give away what the sparsifier rounds by 9%, so
such a sum is rounded as a weight. The worst error on any candidate's volume or cut was 2.8%.

## Time

The search runs after the labels have left, while the banks refine and swap changes, and the sums travel
beside the clusters' sums. No trip is added. CPU samples of a warm round at the stand-in's size, with
all sites in one process: 3.2% of the round's 97 CPU seconds, of which the hub's search is a tenth.
Most is reading shards again for the
direction of the pairs inside a bank, which the undirected share has lost. That happens after the sums
are sent, while the bank waits for the outcome. On a busy machine a bank waited 0 to 38 ms for its list
(185 ms once, at the highest load) and took 11 to 39 ms to sum. We have no before-and-after time from a quiet one.

# Seeding k-means

**Problem.** With k in the hundreds, Lloyd's iteration keeps whatever mistake its seeds make. The
Quality promise compares sorted conductances rank by rank, so losing a few rings moves a rank by a
factor of four, while the mean hardly changes.

**First try: pivoting alone** (`4991f65`). Column-pivoted QR gives each eigenvector a seed, has no
randomness, and never misses a tiny cluster. We expected it to be enough. Against an independent
textbook run:

| Graph | Mean conductance, ours / theirs | Worst rank (the promise is 2) |
|---|---|---|
| email-eu-core | .649 / .666 | 1.01 |
| graphchallenge-50k | .1766 / .1766 | 0.96 |
| ethereum-xblock | 1.73e-5 / 1.71e-5 | 0 |
| Payments | .1112 / .1116 | 1.09 |
| Payments, capped | .1796 / .1739 | **4.26** |

The failure came from pivoting's virtue. A ring is nearly a cycle, so its second eigenvector is also
among the bottom k. Pivoting gave that vector a seed and cut the ring in half. Only five clusters
had a whole ring's conductance of 0.03, against nine in the independent run; the halves had 0.13 or
more.

**Second try: greedy k-means++**, with 16 trials a seed, since one matrix product serves them all.
Mean cut / volume on the capped graph, over five seeds with three starts each:

| Embedding | Pivoting | Greedy k-means++ |
|---|---|---|
| Unit rows | .1796 | .230 to .259 |
| Rows / √degree, weighted by degree | .182 | .174 to .184 |

Neither embedding wins everywhere, nor either seeding. On uncapped payments unit rows give .21 to
.26, and weighted rows .110 to .111. On ethereum-xblock pivoting is the best start for unit rows.

**Choice.** `textbook` runs both embeddings from the pivots, adds one random start with unit rows
and six with weighted rows, and keeps the lowest normalized cut. With three random starts in each,
the capped graph's worst rank was 0.95 to 1.21 over five seeds; we then moved the starts to the
embedding where they won. Nine rounds on real nodes, on three fresh capped graphs, then gave 0.95 to
0.98. It is still a best of several draws, not a guarantee.

`multilevel` uses pivoting alone. There a ring is already one node, so it cannot be halved.

**Empty clusters.** A clustering must have exactly k, even on a complete graph or a star, whose points
may coincide. Seeds are distinct points, and a cluster that empties takes its own seed back. No
cluster needs that twice, so the repair ends.

# Refinement

φ is mean conductance on the raw graph and ARI the adjusted Rand index. Figures are from 500,000
accounts at k = 300, where the planted partition has φ .1818. `db71747` can override each constant.

## Conductance against truth

In a prototype, moving accounts by the exact change in cut / volume lowered the stand-in's φ from
.1835 to .1705, but its ARI from .987 to .924, and lost five rings. The accounts that move are quiet
ones with one large payment. We wanted the few moves that gain most and none of the rest. That is a
price for each misplaced account, with *misplaced* judged by the square roots of the weights.

| Price, in mean degrees | Central φ | ARI | Round φ | ARI |
|--:|--:|--:|--:|--:|
| 0 | .1673 | .921 | .1667 | .920 |
| 1.5 | .1720 | .984 | .1700 | .977 |
| 4 | .1748 | .991 | .1718 | .983 |
| 10 | .1769 | .993 | .1731 | .985 |

We took 4, the lowest tried that keeps ARI above 0.98. A round's φ is *below* central's. Sampling
thins an account's light edges, so the hub sees less evidence and follows more large payments.

The price is set by the smaller cluster, which keeps outsiders out of rings. On a sparsifier the
evidence is too thin even for that: at 40% mixing, rings of 8 and 17 grew to 11 and 22. The hub now
hides rings while it refines. That saved the second; the first has 11 in the centralized run too.

## When evidence should count

| Rule (price 1.5) | email-eu-core φ, clusters under 5 | 40% mixing ARI |
|---|---|--:|
| Always, for and against | .729, 17 | .933 |
| Only where it contradicts the weights | .691, 3 | .900 |
| Always against; for, only where it contradicts the weights | .699, 7 | .933 |

These are central runs; the middle row is from a slightly earlier coarse step. A reward for moves that
the weights favour anyway drains small clusters. We took the last rule.

With k above the number of communities, the banks still drained the spare clusters to their one
pinned account: 26 of 150 with equal amounts. Freezing every cluster with a conductance over 0.7 cured
that, but trapped accounts in a processor's cluster (ARI .925 against .957). Now only clusters that are
both weak and under half the mean size stop losing accounts.

## What a bank cannot see

A bank does not own the payments that its accounts receive from other banks. Mirrors would show them,
but labels must not depend on mirrors. The hub sends one class an account: the weight that its own
cluster pays it from other banks, relative to what its bank sees.

| | With classes | Without | Entropy of a class |
|---|---|---|--:|
| 15% of transfers cross | .1718, ARI .983 | .1739, ARI .983 | 0.4 bits |
| Banks by hash, 100,000 accounts | .1642, ARI .982 | .1700, ARI .967 | 2.3 bits |

Nothing is sent about incoming weight from *other* clusters. So across banks only the payer can follow
a large payment, and its two ends cannot swap places. That needs no exchange between banks during
refinement, which would cost a slow round trip each turn.

## Cost

Most accounts have most of their weight in their own cluster. One branch-free pass over their edges
shows that, and those above three quarters are not looked at again. That changed no figure beyond the
third digit at the usual mixing. All nine banks of the stand-in take about 2 CPU-s together.

On 500,000 accounts the hub's four sweeps then moved 6,791, 643, 205 and 97 accounts, and each judged 60,000. A bank's three
moved about 180, 7 and none. So sweeps now end with one that moves a twentieth of what the first did, and an account that stays is
not judged again unless another cluster has half of its own's weight or evidence. φ and ARI of rounds on 100,000 accounts, k = 100,
as means of two seeds:

| Graph | Before | **Both rules** | Also firm from 0.6 | Paid accounts pinned |
|---|---|---|---|---|
| Payments | .1659, .984 | .1659, .984 | .1660, .984 | .1662, .982 |
| 40% mixing | .3141, .923 | .3141, .923 | .3144, .921 | .3131, .892 |
| Banks by hash | .1658, .982 | .1659, .983 | .1659, .983 | .1685, .992 |
| Leaves | .1205, .977 | .1205, .977 | .1206, .976 | .1205, .975 |
| Nested | .2342, .956 | .2342, .956 | .2344, .955 | .2342, .942 |
| Processors | .2283, .941 | .2283, .941 | .2284, .941 | .2281, .923 |
| Geography | .0674 | .0674 | .0681 | .0677 |

The hub's refinement of the stand-in went from about 1.9 CPU-seconds to 1.4.

## The trip between banks stays

A bank can sum its clusters only once it knows where its ghosts have moved, which costs up to 125 ms. It could send sums under the
old labels, but to correct them the hub needs each moved ghost's weight to each cluster. The payer does not know which ghosts move,
so it would send that for all, and most such sums are one pair's amount.

The exact way to drop the trip is for banks to move no account that another bank pays. That is the last column above, measured
without the two rules (d215eda). It loses up
to 0.03 of ARI, or 1.6% of φ where most payments cross banks, for 2 to 3% of a round's time.

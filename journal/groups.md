# Sending groups instead of pairs

Groups [were removed](#why-they-were-removed) in 0.5. Their last commit is 70aaa7d4, where `docs/groups.md` describes them.


A sparsifier is made of real edges: the hub sees 37% of the pairs of an ordinary graph, under
pseudonyms. We raced a round in which each bank first joins its accounts into groups of at least G.
The hope was 6 bytes a vertex, half the round time, 95% of rings, and no pair leaving a bank.

**Result.** Rings are all found, bytes fall by half, and the hub needs a quarter of the memory. The
round is no faster, and pairs still leave. G = 8 kept the Quality promise in every run; 16, 32 and 50
each broke it now and then. So the option ships with G of at most 8, and the default stays 1.

**Recommendation.** Use it when links or the hub are the limit, or to show the hub a hundredth as
many pairs of single accounts. Do not call it anonymity.

Unless stated, figures are from whole rounds in one JVM: message bodies without TLS, no link delay,
100,000 accounts and k = 100. "Worst rank" is the factor that the Quality promise holds to 2.
Commit ec77d55 still accepts G above 8.

## The stand-in

| G | 1 | 8 | 32 |
|---|--:|--:|--:|
| Bytes a vertex | 15.0 | 6.7 | 4.5 |
| … of which the upload | 12.9 | 2.9 | 1.4 |
| … of which telling peers their ghosts' groups | | 2.5 | 2.2 |
| CPU seconds, all sites, warm | 97 | 90 | 83 |
| … at the banks, until the upload | 69 | 77 | 73 |
| … at the hub, to merge and solve | 19 | 5 | 2 |
| Seconds, on a machine with a load near 200 | 13.9 | 14.4 | 8.3 |
| The hub's live heap, the most at the start of any stage, MiB | 595 | 150 | 79 |
| Mean conductance over the centralized run's | 0.983 | 0.994 | 0.995 |
| Worst rank | 0.95 | 0.97 | 0.97 |
| Adjusted Rand index (centralized: 0.992) | 0.983 | 0.932 | 0.914 |
| Rings of 200, as clusters and as candidates | 200 | 200 | 200 |
| Vertices at the hub | 3.3M | 567,000 | 274,000 |
| Groups below G | | 181,000 | 181,000 |
| Accounts in them | | 5.6% | 5.5% |
| Edges at the hub | | 4.6M | 2.2M |
| … that stand for a single pair | 100% | 69% | 60% |
| … between two single accounts, as a share of all pairs | | 0.33% | 0.33% |

The last six rows for G = 8 are from the first working version. That run had a Rand index of 0.972.
Our changes and the solver's both came between the two, and we did not find which one cost it.

The wall times are mostly noise; the CPU seconds are the result. A bank now runs the hub's
aggregation on raw edges, which costs what it saves in sampling. Resistances also have to wait for
alignment and two more one-way trips, which the table leaves out: about 0.25 s on the slowest links.

## Density

| Bytes a vertex | G = 1 | 8 | 32 |
|---|--:|--:|--:|
| 1 × the transfers | 13.8 | 6.1 | 4.3 |
| 16 × | 23.5 | 13.2 | 9.6 |
| 64 × | 25.2 | 15.1 | 11.0 |
| Growth to 16 × | 1.70 | 2.16 | 2.23 |

We expected growth to vanish. The upload does stay flat (2.7, then 2.6 bytes at G = 8). But a dense
graph has nearly 7 ghosts a vertex, and each must be told its group: 8.8 of the 13.2 bytes. The hub
could resolve ghosts for less, but then banks would have to sample their boundary edges unmerged.

## The hard graphs

Seed 1. Each cell is bytes a vertex, mean conductance over the centralized run's, and Rand index.
These are from commit 72570ff, whose lists of candidates were about 0.2 bytes a vertex longer.

| Graph | G = 1 | 8 | 32 |
|---|---|---|---|
| `density-1` | 13.8, 0.98, 0.98 | 6.3, 0.99, 0.99 | 4.5, 1.00, 0.98 |
| `lopsided` | 13.4, 0.98, 0.98 | 5.9, 0.99, 0.99 | 4.2, 1.00, 0.96 |
| `dense-bank` | 13.9, 0.98, 0.98 | 6.3, 1.00, 0.98 | 4.5, 1.00, 0.93 |
| `idle-bank` | 13.7, 0.98, 0.98 | 6.1, 1.00, 0.99 | 4.4, 1.00, 0.97 |
| `receive-only` | 13.8, 0.98, 0.99 | 7.7, 1.00, 0.99 | 5.9, 1.00, 0.99 |
| `processors` | 14.4, 0.98, 0.95 | 6.0, 1.00, 0.97 | 4.1, 1.00, 0.96 |
| `leaves` | 7.1, 1.00, 0.98 | 3.8, 1.00, 0.98 | 2.8, 1.03, 0.95 |
| `chains` | 12.3, 0.98, 0.98 | 5.7, 0.99, 0.99 | 4.0, 0.99, 0.99 |
| `tiny-components` | 13.2, 0.98, 0.98 | 8.1, 1.00, 0.99 | 7.0, 0.99, 0.98 |
| `geography` | 8.5, 1.00, - | 2.3, 1.01, - | 1.5, 1.04, - |
| `density-4` | 18.6, 1.00, 1.00 | 9.0, 1.00, 1.00 | 6.4, 1.00, 1.00 |
| `nested` | 13.3, 0.98, 0.96 | 5.6, 1.00, 0.96 | 4.0, 1.00, 0.95 |
| `mixing-40` | 17.0, 0.98, 0.93 | 8.3, 0.99, 0.90 | 6.0, 1.00, 0.89 |
| `equal-amounts` | 15.7, 1.00, 1.00 | 5.3, 1.00, 1.00 | 3.4, 1.00, 1.00 |
| `wide-amounts` | 12.0, 1.01, - | 6.5, 1.08, - | 5.2, 1.46, - |
| `hashed-banks` | 37.0, 0.98, 0.98 | 21.1, 1.06, 0.91 | 15.6, 1.08, 0.91 |
| `cross-block` | 14.4, 0.98, 0.98 | 6.4, 1.00, 0.96 | 4.5, 1.00, 0.94 |
| `cross-rings` | 13.7, 0.98, 0.98 | 6.3, 0.99, 0.99 | 4.5, 1.00, 0.98 |
| `heavy-shapes` | 13.8, 0.98, 0.98 | 6.3, 0.99, 0.97 | 4.5, 1.00, 0.98 |
| `many-rings` | 15.7, 1.01, 0.12 | 8.5, 1.02, 0.11 | 6.5, 1.03, 0.12 |

On every graph that has rings, groups found as many as G = 1 did, give or take two of 90 on
`many-rings`, which has more rings than clusters. `leaves` gives no ring a cluster at any G; all its
rings are candidates.

Two seeds would have told us to ship G = 32. More seeds did not:

| G | Rounds | Broke Quality | Where |
|--:|--:|--:|---|
| 4 | 36 | 0 | The three most fragile graphs only; at most 1.50 |
| 8 | 116 | 0 | At most 1.65, on `wide-amounts` |
| 16 | 57 | 4 | `hashed-banks` on all three seeds (2.01 to 2.16), `tiny-components` (2.24) |
| 32 | 80 | 1 | `tiny-components` (2.09) |
| 50 | 36 | 2 | `hashed-banks` and `wide-amounts` (2.20) |

The means in those rounds were mostly fine, so few clusters are bad; we suspect mixed groups, but did
not trace it. We first blamed the number of groups in a cluster, since G = 32 also fails with
clusters of 170 accounts (2.48 and 2.57). `hashed-banks` at 16 has 62 groups a cluster and fails
too, so the limit is absolute. A second limit, n / (20 k), keeps any one group from being a whole
clustered component.

## Rings

We planted 30 cycles, chains and stars of 6 to 18 accounts, with one or two in each bank. Three
seeds, G = 8; G = 32 was the same within two rings. The losers are in commit 72570ff.

| Remedy | Rings of 90, as clusters | Bytes a vertex | Accounts in small groups | Worst rank |
|---|--:|--:|--:|--:|
| None: hope that refinement gathers them | 0 | 5.0 | 0.0% | 4.11 |
| The payer's bank leaves the ends of heavy edges alone | 50 | 6.0 | 4.9% | 3.64 |
| Banks pass tags along heavy edges for four trips, and group by tag | 77 | 8.4 | 5.8% | 4.05 |
| Both banks leave the ends alone (kept) | 90 | 6.3 | 5.8% | 0.95 |

Refinement did not even bring a ring together inside a larger cluster: every move is judged alone,
and a bank sees one heavy edge of each member. The payer's bank cannot see a member who only
receives. Tags shrink a ring to a few vertices, which no longer look like a ring: on the ordinary
graph they found 2 of 10. Burying rings also breaks Quality, because rings are the best clusters.

The winner has a price that no tuning removes: the pairs that the hub still sees are the largest
payments. As candidates, 27 of 30 thin rings were found, against 30 without groups.

## What else went wrong

| Symptom | Cause | Fix |
|---|---|---|
| `many-rings`: 58 rings, not 92, and worst rank 3.0 | The hub's budget of heavy edges followed its vertices | It follows accounts |
| `chains`: Rand index 0.1, yet Quality held | A stretch of 7 accounts passed for a single one, and chains for rings | The search for rings sees single accounts only. We first blamed the test for chains alone; widening it was not enough. |
| `hashed-banks`: 1.22 times the conductance | Each account got its group's hold, which kept strays in the wrong cluster | Only single accounts have holds: 1.06 |

Groups are cut from regions about a third the size of a cluster or smaller, which are purer than
regions grown to size G. On `mixing-40` at G = 8 the Rand index is 0.90 that way, 0.80 without
merging and purifying, and 0.72 with small regions.

## What was checked

With G = 1, every message and label has the same hash with and without this work, on two graphs.
`GroupsTest` measures 1 ± ε on the graph of groups, and covers several workers a site, broken
attempts, islands, candidates and lasting ids. Two hard graphs passed `crosscut table` on real
processes, one with three nodes a site. The fault test has not been run with groups.

## Why they were removed

Three rounds of mending (turns among the banks, a rival partition, a verdict on accounts) grew groups to about 1,900 lines, and did not make
them sound. These are rounds in one process at 70aaa7d4, with three banks and G from 2 to 8, on 1,000 small hard graphs:

| | Refused | Of those, sound | Published with a bound broken | A bound that `central` kept |
|---|--:|--:|--:|--:|
| With groups | 91 | 57 | 50 | 30 |
| Without | 0 | 0 | 29 | 6 |

On large graphs they refused 10 of 66 rounds, against none. They also voided 1 ± ε for any vector that is not constant on groups. In return
they saved about a third of the bytes, of which a full-size round uses 18% of its bound. And they were in the way: every step of the solver
carried a number of accounts for each vertex, which was 1 in any other round.

What is lost is the only way to show the hub fewer real pairs. Someone may have chosen groups for that, so the choices for an old request were:

| Option | Why not |
|---|---|
| Ignore `group_size` | The hub would see what the user had chosen to hide, in silence |
| Drop the field, so that it is refused as unknown | Gives no reason, and breaks clients that send 1, as 0.4's own did |
| Drop it from the logged round too | Logs are read leniently, so a round that 0.4 had begun would go on without groups |

So a request is refused with the reason, and `RoundSpec` keeps the logged number only to refuse it. Each bank does that itself, before it reads
a pair. Schedules and policies never had the setting. Manifests keep `group_size`, and `verify` still skips such a clustering's sparsifier.

# One objective, a test and a sketch

φ is mean conductance on the raw graph and ARI the adjusted Rand index. *Rounds* are whole in-process
rounds at ε = 0.5, with one to three hub workers. The old solver is that of dc584d3. Variants that lost
were switches in a scratch build.

## The problem

The old solver had 28 rules, and none of them asked whether the answer was any good. It was compared
only with `central`, which runs the same code, so two equally wrong runs passed. We first gave `verify`
an independent regularized run and a least *grain* (`Quality`), and wrote the failing shapes as a
generator (`Towns`). Of 306 rounds on those and the hard graphs, 52 then failed the grain, 19 the
textbook, 13 the regularized run and 3 `central`.

| ARI of a round, three to six seeds | Old | New | Regularized |
|---|--:|--:|--:|
| Two sparse communities of 5,000 | .03 | .77 | .76 |
| A majority and 19 small communities | .39 | 1.00 | 1.00 |
| Towns with national merchants | .32 | .96 | .98 |
| Ten communities and long chains | .00 | 1.00 | .95 |
| Chains with wide amounts | .26 | .99 | .50 |
| Four communities, log amounts of deviation 3 | .03 | .85 | .33 |

## The objective

We wanted one sum under which a giant with fringes loses, and a true giant does not. On paper:

| Worth of a cluster, with retention r | Fault |
|---|---|
| r (the normalized cut) | One giant and k − 1 fringes; this is why there was a size cap |
| size × r × log(n / size) (the grain) | Halves a majority community and merges small ones to pay for it |
| √size × r | Shatters a community once there are 16 spare labels, as small pieces keep a third |
| **√size × r^1.5** | Halves a set only if the halves keep 79%; the halves of a random graph keep about 70% |

The search starts from k-means, joins the aggregates into a tree, and takes the best disjoint sets at a
price for each. That replaced the size cap and its second solution, the credit and charge for scraps,
three thresholds of cohesion, the dissolving of weak clusters, up to eight drafts, muted drafts and the
labels withheld from rings. On the public graphs it buys grain with conductance: ethereum-xblock went
from 0.80 of the regularized grain to 1.07, and from φ .005 to .017.

The plain formula was not enough. Each of these came from a failure:

| Failure | Term |
|---|---|
| All but one chain has the chain's retention, so a 97% giant won | Size fades as a set nears the whole |
| A sample's chance cuts gained, at the hub only | Retention below the noise counts less: ARI +.008 |
| A chance ring made two of four communities merge | A ring is worth less where labels are scarce |
| One run gave labels to chains and the other to loose pairs: 12 times | Any tight set is worth a quarter of a cluster |
| Three accounts around one vast payment, in one run only: 127 times | Sets of under ten accounts, rings apart, get no label |
| With groups, three processors got a label at φ = 1 | A charge on clusters that keep nothing |

## The race

Each row changes one thing, on 208 rounds over 104 graphs, many of them with a wrong k on purpose.
The first row's ARI is low because those graphs count too.

| Change | Mean ARI | Worst rank against `central` | Kept |
|---|--:|--:|---|
| None | .894 | 5.8 | |
| No eigenvectors of the aggregates: the search starts from single nodes | .892 | 7.1 | Eigenvectors |
| No sketch | .876 | 5.3 | Sketch |
| Neither | .873 | 6.6 | |
| No recuts | .880 | 60 | Recuts |
| Regularized volumes (τ = 0.25) in the objective, in place of quiet chains | .876 | 2.5 | Quiet chains |
| No τ in the eigenproblem | .896 | 2.5 | No τ |
| Busy accounts vote from the start | .894 | 5.8 | Rule deleted |
| No second penalty on leading regions | .894 | 1.8 | Rule deleted |
| No pauses for votes in merging | .895 | 2.5 | Rule deleted |
| No count of sizable regions | .894 | 5.8 | Rule deleted |
| A sketch only for weak clusters, not for spare labels | .894 | 5.8 | Rule deleted |

The worst rank here is mostly one graph, and says little. On a million accounts at 40% mixing, the
deleted rules together were worth at most .01.

**So the aggregates' eigenvectors decide next to nothing,** .002, and the sketch decides everything
where it runs: the 0.018 is a few graphs that go from near 0 to the regularized run's figure. The
sketch is a power method on nearly the non-backtracking operator, with 16 columns of two bits, so a
step sends four bytes a vertex. It runs only if over 2% of the clusters keep less than 0.763 times the
spectral edge of a random graph with the same weights.

We did not build size-constrained label propagation level by level: the present growth had already
run at full size, and once four of its rules were gone little was left to replace.

## Spare labels are a cliff

With k above the communities, the grain demands pieces of a large community, and agreement with
`central` demands that both runs cut the same ones. Our first predictor of a piece's retention used
degrees. The hub's are lower, so it cut where `central` did not: 12 breaks in 208. `PiecePlan` now
uses sizes and the share in trees alone, and takes as few labels as it can, so that near its threshold
the runs differ by one piece and not by twenty.

## Wrong guesses

- Spreading processors over clusters, to lower the worst conductance, broke five other ranks against
  the textbook. They now gather in one. Not hearing them at all in refinement gave ARI .98 but 2.0
  times the textbook; at 4% it is .96 and 1.92, and at 15% .89 and 1.67.
- 6 of 240 runs on two sparse communities failed after a good sketch. We tried more cells, and 71
  failed. One label was flooding while purifying; a stronger penalty on size made it 0. That costs
  .012 at 40% mixing, so it applies only after a sketch.
- Recuts alone left a grid at 1.1 to 1.6 times the textbook's φ. Nearly every move there is a tie, so
  `Smoothing` makes them at random. With 96 spare aggregates for 16, `central` is at 0.99 to 1.18 on six grids.
- Two old tests passed by luck: the account that must not join a ring was the one pinned in its cluster.

## Size and cost

Two rules switched on the graph's size. One is gone, and the other, the early end of growth, now varies
smoothly with the mean cluster. One seed for 4,096 accounts gave the same ARI as one for 1,024 on
communities of 200,000 (.997), and leaves rank 0 a quarter of the regions.

The search is serial, and at first added 0.6 s to the stand-in's round of 4.6 s. Keeping 24 links for
each of many aggregates, leaving stray links out of the tree and ending after a pass that gains under
0.1% took the stage from 0.80 to 0.31 s warm, on 1.5 million accounts at k = 2,000.

## On new seeds

| Rounds against `central` | Rounds | Over 2 | Worst |
|---|--:|--:|--:|
| 19 hard graphs of 3,000 accounts at k = 10, 16 and 30, and ten other shapes | 1,340 | 2 | 2.3 |
| The hard graphs with groups of 8, at k = 10 and 16 | 760 | 10 | 11 |
| Towns with random parameters, half with a wrong k | 978 | 4 | 19 |

**So Quality does not hold by design.** Both breaks of the first row and seven of the second are on
`wide-amounts`. With groups at k = 10 that graph breaks in a third of the rounds, against a sixth
before: both runs improved, and `central` more. In the other three the hub lost the ring. Two breaks of
the last row were pieces cut from an uneven tree, which we then mended. The second row is a rerun: the
first had 31 breaks, from a least cluster size that grew with the groups and dropped rings.

A search that mutated the generator's parameters towards the worst ratio reached 7.9 in 227 rounds, on
two towns with equal amounts and two short chains at k = 19. On the like graphs that we looked at,
`central` gave a chain a label and the hub did not, and the loose pair in its place decided a rank.

On real clusters, a separate checker passed all four public graphs; com-dblp's grain was measured in
one process. Their grain is 0.95 (email-eu-core), 1.11 (ethereum-xblock), 1.00 (graphchallenge-50k) and
1.21 (com-dblp) of the reference's. Six grids had 0.92 to 1.09 times the textbook's φ in one round each.
The stand-in kept ARI .984 and all 200 rings.

We aimed at half of the rules. Sixteen of the 28 are gone, but the objective's six terms and about ten
new steps replace them, so there are about as many. What changed is that one number now decides among
the clusterings that they propose.

## Last night's partition, and `run`

One new ring among 100 clusters moves neither the mean nor any rank enough to reject the old partition.
Rejecting it whenever a fresh cluster is twice as tight would renumber half of a map for one ring. So
such a cluster is grafted on, and the earlier holders of its id take tonight's labels.

`run` differed from itself because each cluster drew new pseudonyms, which order the vertices. Making
the solver blind to order would need ids that last, which the hub must not have. `run` holds the whole
input anyway, so it fixes the secrets.

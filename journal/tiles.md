# Communities found tile by tile

**Problem.** At full size the hub's solve took 60 s. Growing regions took 29 s, in 50 exchanges and 74 MB a rank, and rank 0 then
merged 98,000 regions alone for 9 s. More ranks shorten neither the exchanges nor rank 0's work.

Figures are from merged sparsifiers of real in-process rounds, saved and solved again. Other work loaded the machine, so CPU times
are from runs side by side and good to a fifth. Exchanges and bytes are exact. ARI is that of the draft, before any refinement,
and a community is *lost* if no cluster matches it with a Jaccard index of 0.7.

## The idea

The banks order their rows by blocks. So eight clusters' worth of consecutive rows, a *tile*, holds whole communities, and nearly every stray
payment leaves it. On the stand-in 20% of transfers leave their community, but 2% of a tile's own edges do. One thread can search
a tile with no exchange, and votes on the whole graph are then needed only for the accounts that live away from their community.

The blocks themselves are not used, as they sometimes fuse communities. The order is only a hint.

| Side by side, without refinement | Before | After |
|---|--:|--:|
| Stand-in, one thread: CPU | 8.9 s | 4.7 s |
| … on 48 ranks: exchanges | 57 | 31 |
| … sent by a rank | 5.2 MB | 2.1 MB |
| … rank 0's CPU in merging and in the coarse problem | 0.70 s | 0.10 s |
| … ARI | .984 | .996 |
| 5.4 million accounts in 27 communities, 10% mixing, 4 ranks: CPU | 16.2 s | 6.4 s |
| … exchanges | 71 | 29 |
| … sent by a rank | 11.2 MB | 4.9 MB |

On separate one-core machines, with 20 million accounts on 16 ranks, regions, aggregates and purifying together went from 10.0 to 3.1 s with the first version.

| Change | What it gained by itself, on the stand-in's one thread |
|---|---|
| Tiles | Regions, aggregates and purifying 6.6 → 2.7 s, from separate runs |
| Processors as bits, and null checks lifted from the votes' loops | Trees and rings 1.37 → 0.86 s |
| Votes and money summed in one pass; blocks of the eigenproblem that shrink with many nodes | The last stage 1.46 → 1.14 s, and one exchange and gather fewer |
| Links that fall with the cube of the nodes; no tally for a firm voter; plain reads in union-find | The last stage 1.14 → 0.97 s. The other two were within the noise. |
| Trees' anchors found once; drafts kept by slot | Two exchanges for each use of the trees, where there had been three or more; one whole halo of labels fewer |

## How to search a tile

| Option | Result |
|---|---|
| Patches found breadth first, then grouped by modularity with no votes (672cc6ff) | The cheapest, and exact on the stand-in. With three to six communities a bank it lost 10 of 27 and 39 of 54. Patches of 64 mended much of that, but still lost 20 of 270 on `nested`. |
| The usual growth, merge and purifying, on the tile's graph | Nothing lost, but no fewer votes. I had expected one label to take each community. The three that merging leaves freeze instead, each on a part that keeps most of its weight. |
| … and then join parts by the search's objective | With a margin of 10% it left 4,900 regions for 1,800 communities. With none it lost 5 or 6 on `nested`. |
| … or join parts that keep no more than a random graph's would | Frozen parts and a mixed family look alike, at about 0.5. Whole families fused. |
| **Patches, a merge, two sweeps, and joins judged on held-out edges** | Chosen |

One edge in eight takes no part in the votes. On those edges, chance parts of one community are separate by −0.02 to 0.01, where two communities are by 0.96.
Growth by votes before the merge gained nothing, and is left out.

## When not to believe a tile

Two sweeps are too few where a tile is itself well mixed, and I first blamed the joins for what was lost there. A count after each step
showed that the regions were only 55 to 75% pure before any join. The share of held-out votes that the final regions keep follows that purity:

| Graph | Kept | Purity |
|---|--:|--:|
| Stand-in | .96 to .99 | .99 |
| Three communities a bank | .81 to .84 | .92 to .96 |
| 40% mixing, 30 communities a bank | .71 to .82 | .80 to .92 |
| `nested` | .55 to .64 | .81 to .88 |
| 40% mixing, six communities a bank | .35 to .54 | .55 to .76 |

A tile passes at .92; at .85 a community was still lost now and then. Three more faults showed only on many ranks, where tiles are short:

- A tile merged down to three regions for each mean cluster that it could hold. A bank's smallest communities stand together, so some tiles hold
  far more, and the stand-in lost 15 on 320 ranks. Only nodes that cut 40% of their weight merge now, and it loses none.
- A tile that holds just two close communities may fuse them, and then keeps everything. So no tile counts unless half of all rows are in tiles that pass.
- Patches stopped together, when 60% of the tile was covered. The sparse part of a split community was then left to its neighbours' labels.

A free vertex joins a tile's community only if that has a third of its votes. Otherwise a community that is spread over the banks would scatter among the others
before it had seeds of its own.

## The price

Where most tiles fail, the labels are exactly what they would have been, and the attempt is wasted: about an eighth of the solve's CPU at 40% mixing. So nothing is gained
with heavy mixing, with few communities a bank, or with accounts dealt to banks by hash. Real communities with many triangles may also fail the test, since their parts are not chance ones.
We have no such graph that is large enough.

Close communities are a weakness with or without tiles. Of pairs of 30,000 accounts that pay each other a tenth of their transfers, 11 of 96 fused without.
With tiles 9 of 72 did, and 3 of 96 once patches were cut to 512 and large regions penalized more. Most of that graph's tiles fail, so it now gets none.
At 5% neither way fuses any, and at 15% both fuse all. For the same reason 3.6 million accounts in 18 communities at 40% mixing, two to a bank, have an ARI of only 0.68 to 0.74.

A tile that holds the sparse part of a split community can fail among tiles that pass: one in twelve did on the 27 communities. Its rows then grow from seeds, and all ranks wait ten more turns.
Letting the cap on merging rise faster did not help.

## Not done

Degrees still go to the halo as whole floats, which is now most of the solve's bytes. Two bytes would do for votes, but not for the tightest pairs.
The rest, under 1% of the accounts, still takes about ten nearly empty turns.

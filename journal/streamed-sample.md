# A streamed sample

**Problem.** The sampler kept several arrays with a slot for each pair, and told an edge's other end of each decision by searching its row. It had to become passes over
[pairs on disk](pairs-on-disk.md), in 100 ns a pair and 1.5 GB at full size. **Both were missed**: it takes about 145 ns on a loaded machine, and 1.7 GB by arithmetic.

Figures are from a harness with nine banks in one process, each on one thread, which checks the merged graph by the verifier's Lanczos search. The load was 30 to 200 on 32 cores.

## The design

The share is read six times: for degrees, local resistances, two sweeps of prices, the draw and the top-up. Short passes over its boundary pairs serve the [bound between banks](boundary-bound.md).

| Choice | Reason |
|---|---|
| The sample is a file of its own, not a bit beside each pair | The fit's three passes then read a third as much, and a voter's page cache may not hold the share. Building that file is also how the other end hears of a decision. |
| Rates are floats again, not logarithms | The loop that gathers an end's numbers unpacks them, and roots and quotients then run as vectors. |
| Prices come after the classes | They need no guess, and one formula serves all passes. A bank idles for two round trips. |
| A drawn edge stores 16 bits of weight, its quantum to an octave, and a flag | It fits the file's 20 bits. The flag keeps heavy edges out of the degrees that are fitted, since their rounding could outweigh all light ones. |
| Ghosts have no price of their own | A ghost's int holds its class and bank in that place. |

With the old slow resistances and measurement under it, the new sampler gave the old results on 100,000 accounts:

| Edges an account, and the merged range | In the heap | Streamed |
|---|---|---|
| Payments | 5.46, 0.64–1.36 | 5.46, 0.64–1.36 |
| 16 times the transfers | 10.06, 0.61–1.39 | 10.19, 0.61–1.38 |
| Equal amounts | 7.87, 0.63–1.37 | 7.89, 0.62–1.37 |
| Geography | 4.49, 0.57–1.43 | 4.49, 0.56–1.44 |

**With the [new search](streamed-cuts.md), 6 of 1,000 random consortia broke ε**, one with a ratio of 0.01, although all hard graphs that had been run passed. That search has no ghosts. So one own account and the ghosts
that it pays heavily were no longer a set, and another payer's light pair with such a ghost got too low a rate. A ghost and its stand-in now count as a set. None of 6,000 broke ε after that, and none of 3,000 with support.

## Cost

The stand-in's shape, warm. The roofline is 2.4 ns for a pass over the share.

| ns a pair | Passes | Roofline | Measured |
|---|---|--:|--:|
| Local resistances | 2 | 5 | 13 |
| Support, classes and crossings | Boundary pairs, and accounts | 1 | 6 |
| Prices | 2 | 5 | 17 |
| Draw and top-up | 2, and 2 of the sample | 7 | 65 |
| Fit | 3 of the sample | 3 | 29 |
| Coding | | | 17 |

In the heap, the draw and fit took 135 and the coding 17. Local resistances and prices were not timed apart from the slow ones.

I had estimated 40 in all. The profile is flat, and its largest part is not a pass: sorting the drawn edges into their file costs about 17. The fitted sample was at first sorted again. Merging its files in order
took the fit from 52 to 30. The walk, whose branches cannot be predicted, costs about 11. Still to try: a tile's inner edges are drawn in order and need no sorting, and the fit's first sweep could share the top-up's sums.

The pages' format is unchanged. Coding and decoding each cost about 45 ns a kept edge, since every symbol waits for the one before. Columns with several coders would be faster, but not smaller.

## No early pairs, and no layers

[They](growing-sample.md) kept the link busy while 77 workers computed for seconds. On a bank's voters the link needs 35 s of a round of 180. By arithmetic, early pairs would save 20 s at most, for a second walk, two more codings and 2% more bytes.
Sending before the measurement would save its time, 7 to 22 s at full size, but the hub would have to hold its pages coded and go again after a repair. Both are gone, and the hub no longer learns which pairs came early.
Pages leave two million rows at a time, so coding overlaps with sending. Stored audits may have layers, so their reader stays. Sending before the measurement [came back](sampler-in-columns.md#sending-while-measuring) for large banks.

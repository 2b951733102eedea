# Keeping a bank's link busy

**Problem.** At full size a bank's upload needs 36 s of its link. With [early pairs](growing-sample.md), 60% of the pages left early. But the link stood idle
before them, and again until the sample had been fitted. Once the banks are fast enough, a round takes the time to its first byte, plus its bytes, plus the hub.

## The order of the bytes

A bank of 56 million pairs on 16 ranks, in one process:

| MB of pages | Before | With a second layer of pairs |
|---|--:|--:|
| After the local resistances | 35.6 | 35.6 |
| Once the rest is drawn | | 11.3 |
| After the fit | 23.3 | 12.2 |
| All | 58.9 | 59.1 |

The second layer cost 0.35% more bytes, as it left the top-ups for a third. The hub then wanted every pair before the weights, so that it can build its rows meanwhile. The layer now
waits for the top-ups, and costs 0.03%.

The roster, about 9% of an upload, now leaves before the local resistances and covers them. Pages are coded on a thread of their own, and leave a few at a time. The busiest rank codes for
2.4 times the mean, and all others had waited for it.

On separate machines, with two banks of 16 full-size workers and a link scaled to match, the banks finished measuring 13 s before the hub had the last page. The last page came no sooner
than before, at 46.5 s: that link had been busy already, and two banks have a small roster. The gain at full size, about 3 s from the roster and up to 5 s from the layer, is arithmetic.

Measured errors at full size were 0.39 to 0.43, against a limit of 0.44. So some rounds will have a repair. Since the index is there before the weights are, the hub waits for it, and solves once.

## Fewer bytes

Each 3% is a second, so I looked for them, and built nothing. These are ideal code lengths on a quarter of those pages. An edge takes 23.4 bits: 4.4 for its weight, 1.5 for the
rows' counts, and the rest for its far end.

| Idea | Gain | Why not |
|---|--:|---|
| Weights under their row's mean and their layer as contexts | 0.5% | A second format, for 0.2 s |
| Ghosts coded peer by peer | 0.4% | The same |
| A far end that the page has named before costs less | 0.9% | An adaptive coder is several times slower at the hub |
| No boundary edge among the first early pairs | 1.0% | The link would run dry before the second layer |
| Classes in half octaves, imitated by scaling the ghosts' rates | 0.8% | Peers would learn more of each account |
| Credit a payer for its other edges into a peer's bulk | 2.6% by arithmetic | It spends the margin where no bank sees the error |
| Weights in steps of 41% | 4% | By arithmetic, as many more edges to win back the error |

I had expected the boundary to hide much waste, since 27% of the kept edges are there. An account that mostly pays another bank keeps 79% of those pairs, where an ordinary one keeps 51%, and 32% of its inner ones.
But such accounts have only 8% of the kept edges.

Not tried: sampling more thinly and always repairing the worst stars. The worst error grows from 0.36 to 0.40 with size, and is local, so that might save a tenth. But what was left
would be the kind of fault that the measurement sees least well.

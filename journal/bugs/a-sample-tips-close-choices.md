# A sample tips the solver's close choices (J5, J6, J7, J8, J34)

**Found by** sweeps of hard graphs, and the independent checker on a public one. On Bitcoin OTC at k = 10, 2 rounds of 7 broke the Quality promise. `leaves` at k = 30 broke the bound against `central` with 12 seeds of 40.
ARI is the adjusted Rand index.

## Cause

We printed both runs' clusters for each break. Mostly `central` had a few more tight clusters than the round. The sorted conductances have a cliff where those end, and the promise forgives one rank in fifty.

| Graph | What differed |
|---|---|
| `leaves` | Spare labels go to pairs only if those beat a limit that follows from the noise in the votes. A sample has more noise: on one graph the limit was 0.42 at the hub and 0.48 in `central`, and the loosest pair 0.47 and 0.44. |
| Bitcoin OTC | From two to five small, tight sets get labels, by the seed. With two the bound can break, and with four or five the grain. |
| Rings with most of the money | A town's conductance hangs on which rings it gets, and the objective counts money for only 30%. |
| Faint towns beside chains | Two labels went to pieces of a town at the hub, and to chains in `central`. |

We first took this for the luck of the seed. It is mostly the sample: on `leaves`, further seeds make the same choice.

## Fix

The promise is one-sided, so the hub need not guess what `central` did. It needs a partition that is near every answer that `central` may give. If its first run was in doubt, `Runs` makes three more, with other seeds and the choices tipped:
towards small clusters, towards money, and both. Unless they agree, four more follow with half the lean. `Bar` has their lowest conductance at each rank, and their highest grain. The run that uses least of the promise's allowances against that is taken.
`central`, the factor and the references are unchanged, and so is what a bank sends.

## What each part gains

Tuning used 392 saved sparsifiers: those of every break among 1,166 rounds, and about a third of the others. Refinement on the whole graph stood in for the banks. Each result met five seeds of `central`, which makes 1,960 comparisons.
The rows down to the gap were simulated from twenty saved runs a graph.

| The hub takes | Over 2 times `central` | Over 1.7 |
|---|--:|--:|
| Its first run | 62 | 88 |
| The best of eight seeds, with no lean | 31 | 54 |
| The better of two runs, one leaning to small clusters | 3 | 18 |
| The best of eight with several leans | 2 | 15 |
| Of sixteen | 3 | 18 |
| | | |
| Built: leans to small clusters, and ends once two runs agree | 12 | 20 |
| With the lean to money, at least four runs, and an eighth of the grain allowed for a tenth | 3 | 18 |
| The same, where leaning does not also plan fewer pieces (kept) | 3 | 13 |

| What failed | Result |
|---|---|
| A floor of 93% of the best grain, and conductances only then | 3 of 392 broke against `central`, and 5 with 96%. One scale for both gave 0 or 1. |
| Fewer pieces in the leaning runs | They lost a tenth of the grain on `leaves`, so that no run was near the bar. It broke 1 of 40 seeds there, and the grain on another graph. |
| Allowing 15% of the grain | Fewer near misses, but a break of the grain in the simulation |
| A regularized run on the sample, as a further entry | 2 breaks against that reference for 3, and three rounds lost over 0.1 of ARI |

## On new graphs

Whole first rounds in one process, judged by the independent checker's functions with a faster eigensolver. Nothing was tuned on these seeds, but their shapes are those of tuning. *Before* is 63c20e9c. Cells have the breaks and the worst ratio; for the grain, the worst share of the least allowed.

| | | Any break | `central` | Regularized | Textbook | Grain | ARI |
|---|---|--:|--:|--:|--:|--:|--:|
| 1,000 small | Before | 47 | 15; 3.5 | 6; 2.7 | 28; 541 | 1; 1.00 | 0.827 |
| | Now | 32 | 3; 3.5 | 6; 2.7 | 25; 515 | 0; 1.01 | 0.828 |
| Of those, 44 `leaves` at k = 30 | Before | 13 | 12; 2.5 | 0; 1.1 | 1; 3.2 | 0; 1.11 | 0.453 |
| | Now | 2 | 1; 2.005 | 0; 1.1 | 1; 3.2 | 0; 1.11 | 0.496 |
| 96 large | Before | 2 | 0; 1.2 | 0; 1.9 | 0; 1.8 | 2; 1.00 | 0.851 |
| | Now | 2 | 0; 1.2 | 0; 1.9 | 0; 1.8 | 2; 0.996 | 0.849 |
| Bitcoin OTC, 40 seeds | Before | 4 | 3; 2.8 | 0; 0.7 | | 1; 0.95 | |
| | Now | 0 | 0; 1.7 | 0; 0.7 | | 0; 1.06 | |
| 40 of mixed towns with rings | Before | 1 | 1; 2.2 | 0; 1.4 | | 0; 2.01 | 0.886 |
| | Now | 0 | 0; 1.9 | 0; 1.4 | | 0; 2.01 | 0.884 |
| 40 of faint towns with chains | Before | 1 | 1; 10.8 | 0; 0.9 | | 0; 1.18 | 0.698 |
| | Now | 0 | 0; 1.2 | 0; 0.9 | | 0; 1.20 | 0.710 |

Of the large graphs, 63 had no textbook run, 31 no regularized one, and 18 no reference for the grain. Through `run`, Bitcoin OTC keeps every bound with seeds 1 to 7.

## Still open

**The aims of no break against `central`, and of under 1.5% in all, are missed.** [A later attempt](the-hub-makes-the-independent-runs.md) has today's figures.

- Twenty of the 32 small breaks are [the textbook's bound on chains](chains-and-the-textbook.md).
- Six have rings with most of the money, two of them against `central`. `mixedTownsWithRings` now holds from seed 35 to 54, and has 2.07 times `central` with 55. Before, it broke with 37, at 3.76.
- Two each have leaves, equal amounts and shops. All but one of those are against the independent runs, which the hub does not make.
- The large graphs gained nothing. One with shops and one with chains miss the grain by under 0.5%, as before. No test shows those.
- Small towns beside a giant still lose grain, in their test with seed 53.

## Cost

Rounds on the small graphs took 1.5 times as long, and on the large ones 2.8 times, on a very busy machine. A leaning run may give up a community for a tight set: 22 small rounds lost over 0.05 of ARI and 49 gained as much. Three large rounds lost 0.07 to 0.09, and none of those had been near a break.

The stand-in went through `run` on 32 cores, alternately with 8477f9bd. These are medians of three, and include all other fixes since that release.

| | ARI | Seconds of the round | Bytes an account |
|---|--:|--:|--:|
| k = 2,000, 8477f9bd | 0.9968 | 18.0 | 14.62 |
| Now | 0.9969 | 20.1 | 14.85 |
| k = 2,500, 8477f9bd | 0.9965 | 19.5 | 14.64 |
| Now | 0.9965 | 21.9 | 14.87 |

Later nights were not swept, and a second run has not been timed at full size.

**Tests.** `BarTest`, `RunsTest`, and `chainsAmongFaintTownsKeepTheBoundAgainstCentral`, which broke with seed 8 and now holds for all from 1 to 105. `SpareClustersTest` had three seeds of `leaves`, and now takes the first forty.

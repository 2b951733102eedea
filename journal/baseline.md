# The baseline

The tag `baseline` is commit `9bc4afe`, the first on which the stand-in passed every line of an
independent checker, with an adjusted Rand index over 0.90 and over 95% of rings. The stand-in has
3,333,332 accounts, 49,890,278 transfers and 47,679,779 pairs, and k is 2,000.

| | `d04707b`, the first try | `9bc4afe`, the baseline |
|---|--:|--:|
| Bytes a vertex | 14.7 | 14.5 |
| Edges kept a vertex | 5.06 | 4.97 |
| Merged quadratic form | 0.558 to 1.472 | 0.610 to 1.439 |
| Mean conductance, and the centralized run's | 0.1766, 0.1735 | 0.1748, 0.1778 |
| Worst rank against the centralized run | 1.50× | 0.94× |
| Clusters of under five accounts | 39 | 0 |
| Adjusted Rand index | 0.838 | 0.983 |
| Rings found | 100% | 100% |
| Round, on 32 cores under other load | 43.6 s (load 99) | 17.8 s (load 57) |

The first try kept every promise and was still not good enough: one-off large payments took 39 of the
clusters, and communities were merged to pay for them. Its mean conductance gave no hint of that.

On a quiet 32-core machine the baseline's first round took 11.0 s and its third 8.5 s.
[Speed](speed.md) measures later versions against it.

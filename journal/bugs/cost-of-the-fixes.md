# What the fixes of 0.4.0 cost

Each pair was run alternately, three times, on an otherwise idle machine with 32 cores. The first runs waited longest for its host.

## The stand-in

`bin/crosscut bench round --nights 1 --seed 5`

| | 30b35935 | cf6feca8 | Medians |
|---|---|---|--:|
| Loading 50 million transfers, s | 17.6, 14.4, 13.4 | 20.4, 18.3, 18.3 | +27% |
| Loading a night's million, s | 1.2, 1.0, 1.0 | 1.5, 1.3, 1.2 | +30% |
| First round, s | 5.63, 5.23, 5.17 | 6.39, 6.23, 6.17 | +19% |
| Its CPU seconds | 114, 108, 109 | 126, 121, 119 | +11% |
| Later round, s | 4.99, 4.51, 4.69 | 5.60, 5.33, 5.37 | +14% |
| Peak GiB | 13.5, 13.5, 13.5 | 14.5, 14.7, 14.2 | +7% |

About 0.4 s of each round is in the stage `score`, which now has one more round trip to the banks. Bytes are the same. An earlier comparison, of f6814b4e on a
busy host, had shown under 4%, because the old code's runs had waited longer.

The later fixes, by the same command. The first pair waited longest for its host.

| | ceb6f7fe | 40e9261e | Medians |
|---|---|---|--:|
| Loading, s | 25.5, 18.6, 17.4 | 19.5, 17.6, 18.9 | +2% |
| First round, s | 7.66, 6.05, 6.27 | 6.68, 6.28, 6.32 | +1% |
| Later round, s | 6.43, 5.34, 5.36 | 5.87, 5.53, 5.40 | +3% |
| Its stage `score`, s | 0.46, 0.41, 0.42 | 0.60, 0.60, 0.55 | +0.17 s, for `credits` |

| | 5f5034f2 | 4b6c81c2 | Medians |
|---|---|---|--:|
| The whole command, s | 64.5, 57.2, 55.4 | 57.3, 57.0, 54.8 | 0% |
| First round, s | 6.51, 6.54, 6.11 | 6.46, 6.38, 6.22 | -2% |
| Later round, s | 5.92, 5.59, 5.42 | 5.76, 5.70, 5.49 | +2% |

These files have no dates, so the comparison of dated batches is not in the figures.

## Three voters

`bin/crosscut bench stream --seconds 10` and `bench bulk --accounts 1000000`, on fresh seeds. The candidate does not yet count its allocations.

| | 30b35935 | 434e2426 |
|---|---|---|
| Acknowledgment with no round, p99 in ms | 14.0, 12.4, 12.9 | 13.1, 13.2, 13.4 |
| During rounds | 15.6, 20.4, 16.5 | 17.2, 17.9, 17.4 |
| Look-up during rounds, p99 in ms | 9.5, 10.6, 10.2 | 9.3, 9.5, 8.8 |
| The slowest acknowledgment across a leader's death, s | 1.6, 1.0, 1.4 | 1.3, 1.0, 1.2 |
| Bulk load, million transfers a second | 1.15, 1.20, 1.13 | 0.89, 0.97, 0.97 |

The bulk load is 16% slower. Large graphs whose first draft is in doubt, and sites of one voter under a stream, were not timed.

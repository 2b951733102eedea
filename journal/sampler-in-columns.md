# The sampler in columns

**Problem.** The [streamed sampler](streamed-sample.md) was 59% of a bank's round, at over 500 ns a pair. The aim was 150. **That was missed: it takes about 350.**

Figures are CPU times of one bank alone, on the generator's payments, with peers that echo its own support and classes. The machine was an AMD EPYC at a load of 30 to 160
on 32 cores, where one build's time varies by a fifth. Unless stated, the share has an eighth of the full size's pairs, in blocks of the full size.

| ns a pair, warm | Before (8475a94f) | After |
|---|--:|--:|
| 85 million pairs, several runs | 575 to 608 | 304 to 382 |
| Nine pairs in ten crossing banks | 926 | 597 |
| 5% of payments to national merchants | 537 | 385 |
| A stand-in bank | 359 | 287 |
| The same in a fresh JVM | 2,280 | **2,610** |
| Full size, 657 million pairs, before the last few changes | Not run | 380 to 405 |

A fresh JVM got slower, since vectorized loops take longer to compile: 4.8 s in the optimizing compiler, for 3.6. No method has more than 4% of that, and no option on unrolling, inlining
or safepoints changed it beyond the noise.

## The roofline

On that machine a bare pass costs 1.5 ns a pair, a lookup in the cache 0.5, and an addition at a scattered place 1. A lookup in a table of 16 MB or more costs 9 ns in a loop that does nothing else,
and 16 in one that also unpacks the value. Reading such a table in rising order with gaps is no cheaper. There are no hardware counters, so misses are counted from the pairs that leave a tile.

| For a pair | Passes: share, skeleton, sample | Bytes | Misses | Floor, ns | Before | After |
|---|---|--:|--:|--:|--:|--:|
| Local resistances | 2, 0, 0 | 13 | 0.35 | 11 | 19 | 17 |
| Slow resistances | 2, 18, 0 | 44 | 2.1 | 50 | 172 | 136 |
| Boundary and prices | 2, 0, 0 | 14 | 0.8 | 16 | 40 | 25 |
| Draw, top-up, bridges and fit | 3, 0, 6 | 37 | 0.65 | 29 | 199 | 76 |
| Measurement | 6, 0, 6 | 57 | 1.05 | 36 | 83 | 64 |
| Coding | 0, 0, 1 | 3 | | 5 | 26 | 22 |

So the aim is this design's floor, 147 ns. Reaching it needs fewer passes, and I found no way to drop one that keeps the promise as strong.

## What each change gains

From profiles of single runs.

| Change | ns a pair |
|---|--:|
| Bridges are found before the fit. A large sample always had some, and was fitted twice. With the fit in columns: | 55 → 18 |
| The walk in columns, as a chain of one bit a row with no branch | 30 → 6 |
| The octave of an account's slow resistance shares the int of its price, so few pairs look further; bare lookups in the rest of the draw | 64 → 24 |
| Cuts are summed from one path an account, with lower levels only where those agree | 38 → 19 |
| Sets join by pointer jumping, and rivals are flagged in columns | 35 → 23 |
| Bare lookups for prices | 29 → 18 |
| Edges that are drawn in order are not sorted again | 14 → 4 |
| Pairs are counted once in a measurement | 16 → 9 |
| Crossings from at most about 500,000 links a peer, since any part of them gives a bound; support in columns | 11 → 7 |

### Strips

A full-size tile's numbers do not fit a core's own cache, so its entries now come by strips of 32,768 near ends. I expected that to halve every pass. It took the unchanged loops from about 590 to 530,
mostly in the walk and the cuts' sums. Strips of 16,384 or 65,536 were alike. Small blocks cost nearly as much, so most loops are bound by their instructions, and only the filter by memory.

### Casts

[Casts allocated](streamed-cuts.md#vector-code-that-allocates) without type profiles. Those between ints and floats of one shape do not, in `VectorBoxingTest`, when their result is at once cast to its exact class.
The filter now reads packed rows with them. That halved its panel, but its time stayed at 45 to 65 ns. `LanesTest` holds it to a plain reference, bit for bit.

## Wall time

On real voters the files were a little larger than the page cache, and each pass read them from disk again. Passes now begin at the end that was read last. The fitted sample takes over the drawn one's
file, so the sampler's files peak at 10.7 bytes a pair, for 12.8. On voters of 4 cores and 16 GiB, a first full-size round's sampler took 397 to 515 CPU seconds before, in 172 to 189 s (three banks). It now takes 238 to 335, in 102 to 116 s (nine banks).
Wall times include waiting for the slowest peer. That run also kept temporary files in spare memory, so no one change was measured apart.

### Sending while measuring

A full-size upload has 0.64 GB of edges, or 26 s of the link, and the measurement took 40 s or more on a voter. So the pages now leave first, and the hub merges them meanwhile. After a repair they are sent again and the hub
merges anew, which takes about as long as such a night did before. A patch would be smaller, but a repair that raised 1% of the accounts changed 6% of all weights.

One of about 45 samples of an eighth needed a repair, and none of eleven at full size. From that we expect one in twenty full-size samples, and so a second upload from one of nine banks on a third of nights.

Two roundings can say more than one. If an edge's step differs between the uploads, its fitted weight is near the border. For edges of 16 and 32 quanta, which the fit hardly moved, the true weight was a median of 0.7% and 0.5% from it.
Edges of over 11 quanta are now left out of the fit. At 8, 4 and 2 quanta the medians are 1.7%, 2.8% and 5.1%.

## What did not help

| Idea | Result |
|---|---|
| 8 steps of the filter, for 9 | 2% of the time, for 0.3% to 0.8% more edges, and 6% on geography |
| The fit's first sweep inside the top-up's pass | About 1% of the time. It missed other tiles' additions, so a repair at three accounts changed 3,765 weights. |
| A row and its sums in one cache line, unpacked by vector code | 43 and 59 ns, against 54 and 45 |
| Listing marked entries in the loop that tests them | 1.0 ns an entry, against 0.6 in two loops |
| Skipping the slow search on an obvious expander | Not built. A connected random sample shows only that a cut is as heavy as one account, and the rates need twenty times that. The filter is the cheapest certificate that I know. |
| Keeping the search between nights | Not built. 87% of a night's transfers are new at full size, and the rows are shuffled. |
| Pages in columns of Rice codes | Not built. By arithmetic 10 ns a pair, and 70 CPU seconds at the hub, for 2% more bytes and a second reader. |

## Checks

| | Before | After |
|---|---|---|
| 24 hard graphs of 100,000 accounts at nine banks, two seeds: edges an account | 5.33, 5.34 | 5.33, 5.34 |
| Their repairs | 22, 25 | 17, 21 |
| Their mean true error, and the worst | 0.377, 0.438 | 0.374, 0.440 |
| 8 graphs of 300,000 accounts at two banks: the worst true error | 0.420 | 0.420 |
| Lost cuts of 0.47 that are found, of 300 (after: with 8 steps of the filter) | 298 | 297 |

None of 6,000 random consortia broke ε, nor had 10,000 before the last two changes.

**Two faults got past the usual tests.** The sort put far ends in the wrong order once they spanned 2^24, which only a full-size run showed. And in one consortium in 1,200 a team added a kept pair again as a bridge:
each rank tested only its own end, against its own guess at the largest component. Both have tests now.

**One test passes by luck.** It asks that none of 400 samples of a clique keeps 960 edges. Of 6,000 samples 4 did before and 2 after, so any change to the coins fails it about one time in five.
It failed with three versions of the new coins, and passes with the fourth.

# A repair costs only as much as its fault

**Problem.** At full size all 27 first samples of release 0.6 failed. Each repair drew, fitted and measured all 667 million pairs again, and the bank then uploaded twice. That was over half of a round of 606 s.
From about 50 transfers an account, and where most pairs cross banks, nearly every sample failed too.

Figures are of one bank in one process, at ε = 0.5, with the support and classes that its real peers gave. The full-size bank has no peers: its ghosts' classes are made up from their expected degrees.
The machine's load was 50 to 170, so times are CPU seconds, and good to about a fifth. *Dense* is the smaller of two banks, with 390 transfers an account.

## Where the faults were

I printed the vertices that carry each witness. I had expected the sound bound to have made all rows a little too noisy. It had not. There were three causes.

| Graph | First samples that failed | The witness |
|---|--:|---|
| The full-size shape, 20 million accounts | 21 of 54 in real rounds | 75 to 85% of its energy at **one ghost** with two or three pairs |
| 85% of accounts at any bank; 55% mixing | 3 of 4; 3 of 4 | The same |
| 50 and 390 transfers an account | 3 of 4 | The same, up to 0.60 |
| Dense, once those were gone | | A payer with several raised ghosts, at 0.43 to 0.45 |
| Dense, downward | | Thousands of accounts around the busiest ones, at 0.41 to 0.43 |

1. **Payers heap weight on a ghost.** A ghost's own walk keeps its count right to one edge, which is 0.2 to 0.28 of error. But a payer that is short tops up with pairs that the ghost dropped, and the fit may double them.
   The ghost was not fitted, so nothing pushed back. The sound bound only made this matter, by cutting a ghost's ground to 0.3 of its class. Mends could not move pairs with ghosts, so each such fault cost a whole draw.
   That draw raised the rates everywhere, and had new ghosts to fail at.
2. **Ghosts were priced by a guess**, 1.7 times their credit, which fitted sparse shares. The measurement counts the credit and the ghost's pairs in the share. In a dense share that is about 1.2.
3. **Busy accounts' prices stopped at the end of their code**, 16 times the first. An account with a hundred times its neighbours' pairs needs a thousand times.

## Fewer faults

| Change | What it gained by itself |
|---|---|
| A ghost sheds what exceeds 0.6 limits, in the fit's two sweeps | Ghosts whose stars err by 0.33 or more: 34 → 7 on the full-size shape, 53 → 8 crossing, 217 → 99 dense. By 0.38 or more: 5 → 0, 8 → 0, 46 → 2. No more edges. The boundary loses 0 to 0.4% more of its weight. |
| A ghost is priced as it is measured | Largest upward error 0.40 and 0.41 → 0.39 on the full-size shape, for 1% more edges. Dense and crossing: 0.41 → 0.37, for 9% more. |
| Prices span 32 octaves, and a long row starts high | Downward error on the dense graph 0.423 → 0.395, for 7% more edges. With merchants and equal amounts 0.425 → 0.408. |
| A price moves by the formula for its row's variance, and a tile that is far off is swept again | With a fixed exponent, prices swung at ε = 0.2: the rows' deviation went 0.081, 0.100, 0.076, and a sample's fate hung on the number of sweeps. With equal amounts ε = 0.15 now passes at once, with 31 edges an account for 38. |

**No pilot draw.** The sweeps work out each row's variance exactly, tile by tile, and a spread error is about twice its root at any size. A drawn pilot would add noise, and a probe of one tile sees little of a dense community, which spans many.

**A lower allowance for a tile whose rows all use theirs** (e6653780, removed in 50e4c96b) was my first cure for the third cause. It took the dense graph from 0.423 only to 0.411, for 11% more edges, and its sweeps stalled. That showed the end of the code.
With long rows priced fully it gave 0.377 for 0.392, at 8% more edges, and that margin is not needed.

## Mends

Some place will always pass the limit, so a repair must be cheap. A mend reads the rows that carry a witness, from their tiles alone. It moves the pairs that gain most towards their true weights, a step at a time, or adds dropped ones.
The old mend moved any kept pair that helped, and left other vertices at −0.42. Now no pair passes its truth, so a fault of any size, and at any kind of pair, can be mended. Only the tiles that changed are written and scored again.

**A mend must not blind the search that led it.** So its own probe decides nothing. The ripples begin again from the worst stars of the whole share, and from the mended places, whose stars no longer show what is left around them.
The wide search, the weak cuts and the small communities come only after that, from new noise, on the final sample. I had expected planted noise to be too spread out to mend, and wrote two tests on that belief:

| Noise in a graph of 80,000 accounts | True error | Pairs moved | Measured afterwards | True, by a probe of the whole from noise |
|---|--:|--:|--:|--:|
| In one community | 0.478 | 32 | 0.431 | 0.431 |
| | 0.593 | 767 | 0.437 | 0.437 |
| Everywhere | 0.561 | 1,009 | 0.437 | 0.437 |
| | 0.598 | Drawn again | | |

| Not built | Why |
|---|---|
| Check each tile before it leaves | A star needs its neighbours' fitted degrees, and faults of 0.44 have stars of about 0.30, among a thousand such. Patches are a few bytes, and the link need not wait. |
| Keep a blamed vertex's whole row | Each neighbour loses a whole raised edge, and a merchant's row has millions of pairs. |
| Ripple again only from the mended places | It would save up to a quarter of a measurement. But the last search would no longer be that of a first measurement. |

**A probe could overstate.** Small shares now get ripples too, and a star of 300 equal payments was refused: its probe reported 2.3. A probe that has converged steps along rounding noise, and its carried products then say anything.
From noise it had never converged in time. The error is now worked out anew from the vector. If the two differ, the probe is repeated, and the worst true vector of all its steps counts.

## A fault that no star shows

One of ten large audits erred by **1.15 ε**, and by 1.14 with the sampler of 0.6. Customers of one bank paid 20 shops of another in their neighbourhood, and a seventh of their money elsewhere. Each fault was spread over the 40 or so accounts of one neighbourhood.
The first sample was noisy enough for the wide search, which found 0.63. The second had quiet stars, was not searched everywhere, and passed at 0.43.

A share is now searched everywhere after any new draw, and whenever a probe near the limit finds more than 1.6 times the largest star. On payments graphs that ratio was at most about 1.45, and in this one's first samples 1.7 to 2.4.
The audit then erred by 0.92 ε, and its like of 40,000 accounts, which is in `MergedErrorTest`, by 0.88 for 1.10.

**The cause is still there.** These neighbourhoods seem not to be taken for weak sets, so their rates are too low, and such a share takes about ten repairs. A first sample whose ripples meet none of its faults could still pass.

## Result

| | 0.6 | Now |
|---|--:|--:|
| Real rounds of 20 million accounts, three runs of each in turn on a quiet machine: samples with a repair | 24 of 54 | **0 of 54** |
| Their bytes an account, in the later round | 17.6 | 17.8 |
| 85% of accounts at any bank: samples with a repair; edges an account | 3 of 4; 9.2 | 0 of 12; 9.4 |
| 55% mixing | 3 of 4; 5.8 | 0 of 12; 6.0 |
| 50 transfers an account | 1 of 2; 6.2 to 6.4 | 0 of 8; 6.4 |
| 390 transfers, the larger bank | 1 of 1; 10.2 | 0 of 3; 10.1 |
| 390 transfers, the smaller bank | 1 of 1; 14.3 | 0 of 6; 11.5 |
| Its CPU for measuring and repairs, s | 76 | 7 to 12 |
| 200 transfers, 85% of accounts at any bank: repairs; edges | 8; 28.0 | 0; 20.2 |
| 200 equal transfers | 0; 12.9 | 0; **16.5** |

**The full-size bank** measured 0.439, 0.428, 0.425, 0.420 and 0.447 in five draws, for 36 to 52 CPU seconds. The last was mended at five pairs in three tiles. That took 1 s and the new searches 14, which is **1.35 measurements**.
Four draws with earlier rates had a mend each, for 1.24 to 1.35. Two mends would cost about 1.7, and none of the nine needed that.

**The tail.** At full size 9,700 stars pass 0.25, 930 pass 0.275, and 70 pass 0.30. The worst error of a sample rose from about 0.405 to 0.43 with twenty times the accounts.
Twenty times more would give about 0.46, in several places, which one mend can take. But the suspects stop growing at 173 a side, so each range of accounts should then have its own.

**Ten times the pairs**, on 250,000 accounts and for the whole sampler, warm: 1.4 s at 15 transfers an account and 12.1 s at 150. From 39 to 390 it went from 4.5 s to 26 to 31. Two thirds of a dense share's CPU is the wide search.

**Audits.** In 1,000 new audited rounds of up to 4,000 accounts the worst error was 0.93 ε. In ten of 100,000 accounts it is now 0.92. Two more were [refused for their bytes](bugs/small-communities-pass-the-bound.md), as with the sampler of 0.6.

**Planted faults**, of ten kinds that were chosen apart from this change, at 230ab01e: 222 of 240 samples were over the limit by an independent search, and both this measurement and that of 0.6 found all 222.
199 were mended and passed. Their worst true error was then 0.436, and at most 0.007 above the measured one.

**On 32 machines**, at 37950653, no bank's sample needed a repair in the first full-size round. Measuring took 70 to 91 CPU seconds a bank, for 614. The round sent 20.3 bytes an account, for 36.8, so **the aim of 20 was missed**.

**Not gained.** Resistances, the draw and one measurement cost what they did. Their profile is flat: no loop has more than 6%.

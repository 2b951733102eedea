# Plain rows, and a merge that keeps up

**Problem.** At full size the hub's components were known 33 s after the last byte. The merge cost 150 ns for each of four billion entries, and [two thirds of it](hub-under-uploads.md#at-full-size) could begin only with the slowest bank's far weights.
The aim was 5 s, also with banks 15 s apart and with one machine a third slower.

**On machines that aim was missed**: [a warm round](#on-machines) took 12 s, and a cold one with a starved voter 38.

`bench hub` now makes its uploads beforehand and lets them come at a pace. These are single runs at full size, with five ranks in one process on a quiet machine, and uploads of 33 s. They have no network, and the later ones have the solver's cheaper tiles.

| Commit | Cores | Banks apart, s | From the last byte to the components, s | CPU s before the far weights | … and after |
|---|--:|--:|--:|--:|--:|
| Before (f199a229) | 16 | 15 | 11.7 | 180 | 399 |
| Plain rows (2f5d8536) | 16 | 15 | 4.6 | 174 | 292 |
| | 16 | 0 | 3.6 | 159 | 274 |
| With streams and early decoding (a122d068) | 16 | 15 | **3.0** | 163 | 261 |
| | 11 | 15 | 5.9 | 166 | 230 |
| Before, as a fresh machine's first run | 16 | 15 | 30.8 | 283 | 496 |
| After, likewise | 16 | 15 | 21.8 | 233 | 431 |

**I first reported 30.8 s against 4.6, which was wrong.** A fresh machine's first run costs a third to a half more, probably since its host has yet to supply the memory. The CPU fell by 27%, and not by 40.

Other figures are from profiles at 60 million accounts with full-size blocks, on a machine with a load of 50 to 200. They are good to a quarter.

## What may wait

The far weights are all in about 15 s before the slowest bank's last byte, since its near parts take that long. So whatever waits for them is hidden, as far as it takes under 15 s. On machines it took 35 to 40.

| Option | Verdict |
|---|---|
| A near and a far layer, each final as it comes | Not built. With banks in step no near part comes before the far weights, so nothing moves. Otherwise a sixth of the later work does, by the profile, but every lone row that the solver reads misses the cache twice as often. |
| A layer for each source | Not built. A row has ten entries, and would be read from ten places. |
| Banks send rows from both ends | Twice the bytes, which are over their limit |
| **Fewer passes, and near parts decoded while the cores idle** | Chosen. It changes no result and no message. |

## Fewer passes

On these machines any loop that is not vectorized costs 2 ns an entry, and one that scatters 4 to 7. So the count of passes is the roofline.

| CPU seconds | Before | After | By what |
|---|--:|--:|---|
| Far edges, until they cross | 15 | 8 | They are kept and sent as plain ints and bytes. Late weights are a column of their own, and nothing is packed again. |
| From there to rows | 22 | 12 | Each entry is dealt to its page and then to its row. **Rows are not sorted.** Only a fifth of the entries look up their slot at random. |
| Writing rows | 6.1 | 2.9 | Five plain bytes an entry, for 3.6 packed ones |
| Decoding the uploads | 11 | 9.5 | Unchanged, so this is the noise |
| Reading rows, in ns an entry | 6.5 | 1.3 | The same plain bytes, in every pass of the solver too |
| Components, after the last row | 11.8 | 2.8 | The flood follows the waves of strips |

Nothing needed sorted rows but the joining of pairs that two banks list. A filter of two bits a far entry finds those, and only the few rows that it suspects are sorted: 1.0 s for 4.6.

A row's end is now counted from its page's start, so a patch touches only its own pages. At full size it took 0.15 s for 1.4.

**The price is 1.2 GB more files a rank**, which hurts where two ranks share a machine after a fault.

At their best times alone, the passes that are left need 36 ns for a near edge, 76 for a far one, and 8.5 an entry to write, survey and flood. With rosters and tiles that is about 250 CPU seconds at full size, and the benchmark takes 400 to 470.
The 90 that had been counted before is out of this design's reach: entropy decoding alone takes half of it.

## What did not help

| Tried | Result |
|---|---|
| Bytes that follow each other, widened as they are read | This compiler has no vector instruction from bytes to ints: 0.9 ns, where four layers in a word take 0.3 |
| Two symbols a step in the entropy decoder, with one read of the input | No faster. With a busy sibling thread it is bound by instructions, and not by their latency. |
| Cells as doubles, in one loop | 1.3 ns alone, and 6 in place, where it was not vectorized |
| Fetching lone rows ahead (65ed35f5) | Scattered rows 380 → 300 ns, but close ones 125 → 200 |
| Flooding from the last row, with no marking of neighbours where the last one is wet (33f1b9f4) | 3.1 s for 3.0 |
| Gathering keys in the cache before they go to their piles (e75f8407) | 11 → 7 ns alone. In the benchmark 75 to 77 CPU seconds, for 72 to 107. |
| Summing degrees in a flat loop | 3.7 ns an entry for 3.4 |

## On machines

Five voters of four cores, in a warm round at 39b0f6ee. Two banks' hosts withheld a quarter of their cores, and so did three of the hub's by 6 to 12%.

| Ends, in seconds from the request | |
|---|--:|
| Far pairs; far weights | 78; 81 |
| The last byte of most banks; of the slowest | 80; 93 |
| Rows and tiles; components | 104; 105 |

So it was 12 s after the last byte, for 33. A rank took 50 to 69 CPU seconds after the far weights. Four of the five had had all their near parts by then, and had used a third of their cores. Two changes followed (e705d654):

- **Far edges stream between ranks.** They had crossed in 84 exchanges, so nothing crossed before the slowest bank began, and the weights then took 3 to 6 s more. Each rank now sends in the order of its own pages, which is as easy to replay.
- **Near parts that come early are decoded at once**, and kept in 3.4 bytes an edge for 2.6. That is a seventh of the work after the far weights.

A first round with both had new engines, and a leader whose host withheld 38%. The work after the far weights fell from 389 CPU seconds in the earlier first round to 351, and that before them rose from 219 to 303.
The median rank's rows ended 19 s after the last byte, and the leader's 34. In the warm round after it, three voters lost 17 to 33%: that work took 278 CPU seconds for 295, and the components ended 23 s after the last page.

**A slow machine still sets the pace.** The same three were a fifth to two fifths slower in both of the first rounds. Dealing rows by measured speed would save about a fifth of all the hub's stages there, by arithmetic.
I did not build it: labels would then depend on timing, and a spare would have to be given the same measurements.

## Memory

The heap had peaked at 9.1 GB, since the solver's arrays were made before the merge's small ones had been collected. Those now lie in slabs of 8 MB, and one collection of 50 to 80 ms follows the merge. The peak was 4.8 to 5.6 GB. The heap also shrinks then, if the machine could not otherwise cache the rows.

Files stayed mapped between rounds if the order to forget a round came while a rank was still leaving: no collection followed. I found that by reading, and did not reproduce it. The groups' work now ends in a collection too, and no file was mapped after that at full size.

## Ten ranks

In the benchmark at full size, a rank of ten took 0.56 of the CPU of one of five over the whole round, and sent 0.68 of its bytes. At 20 ns a byte at each end, that is 0.59 of the time. At 40 million accounts the merge alone came to 0.66.
A rank's halo is most of the accounts that it pays, and it needs all ghosts of each bank that it has rows of. Nothing ran on ten machines.

## Most pairs crossing, and merchants

`bench hub --month` spreads each community over all banks, and gives two merchants a ninth of all accounts each. At 30 million accounts:

| CPU seconds, without tiles | Plain | Month |
|---|--:|--:|
| Rosters, rows and degrees | 40 | 43 to 47 |
| Components | 3.8 | 18.6, and then 8.9 |
| MB between ranks, until then | 430 | 1,200 |

No rank's own edges have a giant there, so the flood died out, and four passes over all rows followed. It now grows breadth first across ranks until it has 3% of the vertices. Marks also reach the halo as bits, and not as lists.

**The solver then took 220 CPU seconds there**, as no tile passes. A merchant's row is made by one thread, at about 60 ns and 40 bytes of heap a customer by arithmetic. **The month at 80 million accounts ran out of a 12 GB heap on its five merchants' rank.** Each thread had kept such scratch space, and now frees it at once. Whether that is enough was not tried: tiles and the solver read those rows whole too.
Ranks are cut before any edge is known, so its rank has that much more to do.

# The sparsifier's time on one-core workers

**Problem.** With sound blocks a full-size bank still took 50 s for resistances and 57 s for its sample. A worker had 38 s of CPU and sent 480 MB, at about 25 ms a megabyte.
The profile was flat: no loop had 7%, and nearly all waited for memory.

Local figures are CPU-seconds of one rank of 17, replayed alone from its recorded messages and scaled to 14.7 million pairs. The machine was overloaded, so variants
ran side by side where they could, and only differences above a fifth mean anything. Bytes and exchanges are exact.

| Change | What it gained by itself |
|---|---|
| Halo in the order of first use, filled by plain copies; filter rows decoded by table | 25.4 → 17.8 s, from separate runs. Plans cost 20 MB more, mostly in the build. The sample is the same to the bit. |
| Neighbours fetched in a flat loop before each batch of rows | The probe's product 5.4 → 3.4% of all samples; the hierarchy's cuts 1.50 → 0.83 s |
| Far ends of chosen edges written in row order; one cache line for each set of the hierarchy | The two draws 3.96 → 2.04 s |
| The last edges between components go to all ranks at once | 18 → 4 exchanges |
| Up to 131,072 pointers are followed on every rank, and counts ride on exchanges | 8 exchanges and 12 sums fewer |
| [The rest dealt among the blocks](blocks.md#the-rest) | On separate machines, the busiest rank's bytes in one stage 528 → 242 MB |
| Pages coded by the rank that has their blocks; layers sent while the team works on | Not measured alone. Routing had taken 44 MB a layer, and the gateway 4.5 s. |

Side by side, the second to fifth rows took resistances, sample and measurement from 17.8 to 14.4 s. With the second and third, the rest dealt out and layers sent aside, the full-size stages on separate machines
went from 40, 41 and 24 s to 34, 27 and 18 s.

## Wrong guesses

- I expected exchanges to matter, since the hierarchy and the components had 70% of them. Uneven ranks mattered far more: each step waits for whichever rank is worst at that step.
- I expected the order of first use to halve every pass. Within a block of 220,000 accounts the neighbours miss the second-level cache anyway.
- Packing a row of two numbers in an inner loop made a refresh five times slower than two flat loops. The JIT's set-up for a counted loop dwarfs two iterations.

## Not done

The filter's nine refreshes (76 MB) and the probe's three (45 MB) remain, as fewer or coarser ones would change the error. The hub could merge an unmeasured sample while the banks measure,
for about 7 s, but a repair would then cost it the merge again.

A bank on one rank gains nothing from all this, as its blocks fit the cache. Side by side on a share of the stand-in's size, building and sampling took 3% more CPU than as released, which is within the noise.

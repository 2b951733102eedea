# The bytes of a round

The target is 20 bytes a vertex on the stand-in, over all links and both ways. The sparsifier keeps 5.1
edges a vertex there, so an edge can cost about 3 bytes at most.

## Edges

I decoded real uploads and coded the same edges each way, in a throwaway program. Figures are bytes a
vertex. "16×" and "64×" are 100,000 accounts with 24 and 96 million transfers.

| Coding | Stand-in | 16× | 64× |
|---|--:|--:|--:|
| Kept edges a vertex | 5.09 | 11.32 | 14.07 |
| Two ints and a float | 61.09 | 135.83 | 168.81 |
| Varint gaps and weight steps, in block order, plus block ids | 16.80 | 29.96 | 36.44 |
| The same through Deflate, one stream a field | 13.54 | 22.60 | 27.25 |
| rANS in pseudonym order, no blocks | 13.87 | 21.61 | 26.28 |
| **rANS in block order, plus block ids** | **12.00** | **19.77** | **23.89** |

The block ids are 0.93, 0.40 and 0.41 of those. They are the price of privacy in the lists of ghosts:
if pseudonyms were in block order, a payer could not sort its list without being told its payees' blocks.

Deflate would have met the target too. The coder stayed because the same 250 lines also code sets,
labels and classes at their entropy, where a byte-wise code cannot spend less than a bit a symbol. I
chose static rANS over an adaptive binary coder without building the latter: it takes one table step a
symbol instead of a dozen. All edge coding and decoding is about 2 of the round's 100 CPU-seconds.

On the stand-in an edge inside a block costs 9.7 bits for its far end, one between blocks 19.6, one to
a ghost 19.5, and its weight 4.4. I expected a row's weights to predict each other. They hardly do on a
sparse graph:

| Weight step coded against | Stand-in | 16× | 64× |
|---|--:|--:|--:|
| The page's mean | 2.83 | 5.30 | 6.69 |
| The page's mean, by kind of edge | 2.81 | 4.85 | 6.11 |
| **The row's mean so far** | **2.79** | **4.75** | **5.87** |
| Separate means for inner and boundary edges | 2.81 | 4.77 | 5.88 |

## Blocks

Label propagation on one stand-in bank (362,675 accounts). The figure is the share of edges inside a
block; the best reached is 85%.

| Start and order | Sweep 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| Random labels, all move at once | 1% | 17% | 52% | 73% |
| Random labels, a quarter at a time | 23% | 75% | 84% | 85% |
| Ties to the busier account, all at once | 14% | 63% | 83% | 85% |
| **Ties to the busier account, a quarter at a time** | 47% | 84% | 85% | 85% |
| Only the busiest 1 in 256 have a label at first | 47% | 84% | 85% | 85% |

The first version (49dcdf4, replaced in 0647be6) built an undirected graph just for this, and then built
it again in block order. Voting among payees alone works on the ledger's rows as they are. The stage fell
from about 27 CPU-seconds for nine banks to 13, with 10.24 bytes a vertex of edges on 500,000 accounts
after three sweeps, and 10.23 after four.

I feared that three sweeps would not reach across communities of 200,000 accounts, the size at full scale. They do:
one bank of 1.6 million accounts in 8 communities took 12.10 bytes a vertex after three sweeps and 12.06 after eight.

It did fail on dense graphs, which I saw only because the 64× roster was suspiciously small: each bank
had become one block. Everyone pays the bank's busiest account, and it won every first tie. An account with
over 48 payees now counts only those within a sixteenth of its heaviest.

## Everything

Message bodies in one process, at 3fdcaa7, with mirrors. Through TLS between real nodes, the stand-in came to 14.8 in a first
round and 15.0 in a second.

| Bytes a vertex | Stand-in | 1× | 4× | 16× | 64× |
|---|--:|--:|--:|--:|--:|
| Alignment | 0.01 | 0.16 | 0.16 | 0.16 | 0.16 |
| Ghosts' classes | 0.42 | 0.52 | 1.01 | 1.61 | 1.88 |
| Block ids and lists of ghosts | 1.58 | 1.09 | 1.41 | 1.08 | 0.47 |
| Edges | 11.07 | 10.23 | 13.83 | 19.40 | 23.50 |
| Own labels and holds | 0.24 | 0.18 | 0.17 | 0.17 | 0.14 |
| Ghosts' labels | 1.27 | 0.67 | 1.62 | 2.98 | 3.55 |
| Changes, sums, rings, outcome | 0.10 | 0.70 | 0.28 | 0.26 | 0.27 |
| **All** | **14.69** | **13.55** | **18.48** | **25.65** | **29.98** |

Own labels are coded block by block, against a palette of the labels in each. I had hoped to code ghosts'
labels against blocks too, but the payer does not know its ghosts' blocks, and telling it would cost as
much as the labels and reveal more. They go against one palette for each peer.

Sending each payee's id to its bank, the first alignment, cost 17.05 on the stand-in: more than all the
rest. [ghosts.md](ghosts.md) has what replaced it.

With banks assigned by hash, the dearest graph, a vertex costs 37 bytes with mirrors and 43 without.

From 16× to 64× the bytes grew 1.17 times here, against a target of 1.15. Kept edges grew 1.24 times, so the
remedy lay in the sparsifier. With its change, at 172b1e6, the four densities cost 13.77, 18.65, 23.51 and 25.24: 1.71 times
from 1× to 16×, and 1.07 from there to 64×.

## The coder's speed

One stand-in bank's 1.9 million edges took 88 ms to encode and 76 to decode, the best of 25 runs on one thread. I expected
mispredicted branches and divisions to be half of that. Without them (67d105e) it takes 82 and 65, to the same bytes.
Each symbol still waits for the one before. Two interleaved coders would help with that, but audits on disk hold this format, and the
hub decodes while pages are still arriving.

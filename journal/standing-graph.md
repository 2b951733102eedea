# A graph that stands between rounds

**Problem.** A full-size bank took 57 to 80 s from the request to its sorted tiles, and its link was idle meanwhile. It read the whole ledger, numbered the accounts and sorted 667 million pairs, although an hour of the feed changes under 4% of them.
[The divided bank](divided-bank.md) chose to keep a *layout* and exact sums in its order, and to *fold* [the ledger's tail](ledger-tail.md) in. This entry has what building that changed, and what it costs.

## Three ways to a share

`StandingBench FOLDER ACCOUNTS 3` builds the first of nine banks from scattered payments. It stands after 27 days, and the 28th is the tail. These are CPU seconds for both districts in one process, with four threads, on a busy machine with all files in the page cache.

| | 65 million pairs | 201 million | One range at full size, by proportion |
|---|--:|--:|--:|
| With no layout, as every first round was | 16.6, 16.9 | 42.4, 43.7 | 130 |
| Reading the ledger on a layout | 8.0, 9.0 | 21.1, 22.3 | 65 |
| **A fold** | **2.4 to 2.8** | **5.1, 5.7** | **9** |
| The first fold of a process, with the compiler's work | 5.6, 5.9 | 8.3 | 12 |
| In the background: a layout | 24 to 30 | 58 | 195 |
| Preparing one district | 11 to 17 | 43, 44 | 145 |

A range reads all of the ledger, but sorts or folds only its half. Real machines are a third slower, so a fold should take 3 to 4 s of four cores, a read 22 s, and a round with nothing 45 s, if the disk keeps up.
Two followers that each prepare both districts hourly spend 1.8% of a bank's cores. **No figure here is from the full size.**

**The disk is the fold's roofline.** Sums take 6.7 to 8.4 bytes a pair. A range reads 2.3 to 2.8 GB of them, 0.5 of layout and 0.3 of tail. Real disks [gave 200 to 470 MB/s](thirty-two-machines.md), so files that have left the page cache cost 7 to 18 s.
A running preparation may well push them out. The fold's own profile is flat: no loop has a tenth. Patched columns would save perhaps a seventh of the bytes, and were not built.
Nor was a preparation that adds the tail to the old files. It would cost about what a fold does and leave the cache alone, but a day that leaves the window would still need the ledger.

| Change | By itself, at 65 million pairs |
|---|---|
| Columns of as few bits as each 2,048 sums need, in place of the prototype's 32 | 8.4 bytes a pair, with counts and any scale, where it had 10.8 on a like bank |
| Fetching the sorted tail's words in a loop of their own | That miss of the cache had been 20% of the fold, and is 1% |
| With that: rounding in a vector loop, and joining only where a pair has both directions | 3.2 → 2.5 CPU s for the three together |
| The layout, and the banks of accounts with no vertex, are copied beside the tiles | Not timed. A round would have fetched 0.5 GB from the voters, and for a few thousand newcomers every page of names. |

## Where the design was wrong

**Spare ghosts would have lasted an hour or two.** A payment to another bank often has a new payee, and the feed is 3.6% of the ledger an hour. But a ghost's vertex shows in no message. So new ghosts get new tiles after the last, without limit, and only own accounts have spares.
Those are spread, one after every 20 accounts, so a tile may end anywhere. A newcomer goes to the piece with most of its neighbours. The lowest neighbour would mostly have been a stray one in a large block.

**A layout need never be void.** With a window the dictionary is swept daily, and each sweep would have opened a gap with no layout. Instead, after a sweep or a change of members, every id's bank is read, and an id keeps its vertex if that is still of the right kind.
An account that inherits a vertex is only in a poor block. So any layout is right for any cut, and there is no rule of validity to get wrong.

**The residue need not move to a scan.** Its checksums and cancelled counts are sums over pairs. A preparation stores them for each weighting, and the fold takes each touched pair's old part out and puts its new part in.
Working them out afresh in the fold would have needed every entry's ids.

**The key need not last.** Any secret orders a block without showing ages. A round's own layout has no spares, and is not stored.

## When a layout is given up

Both ranges decide alike, from the cut alone. A preparation sees the same signs earlier, and asks for a new layout.

| Sign | A new one is asked for | The round makes its own |
|---|--:|--:|
| The share of pairs inside tiles, of what it was | 95% | 90% |
| Spares taken | Half | Too few are left |
| Pairs with an end that has no vertex | 1 in 24 | 1 in 12 |
| Pairs, of what they were; a tile's pairs set its reader's heap | 150% | 300% |

The first count is free, since chunks have kinds. It replaces the [kept blocks'](kept-blocks.md#kept-blocks) sample. To have it counted alike, a new layout sorts its pairs once, which is a quarter of its cost.
With 5% of the accounts in other communities and 2% replaced, a round on the old layouts sent 0.8% more than a fresh cluster, and placed 99.75% of the accounts against 99.74%. With all moved it was the fresh round (`LaidOutRoundTest`).

Pieces last, and the hub is told them. A tile that ended one account short of its block would have given that account a lasting name, so such a border moves to the block's end.

## Why a fold cannot give another graph

- Sums are exact, and are weighed by the code that weighs the ledger's. One with over 45 bits of units or 2,047 payments is kept apart, as are those of accounts with no vertex. They join the tail. **A bank where over 1 sum in 50 is that wide reads its ledger.** Amounts with a dozen decimals would do that.
- `OrderedWriter` cuts the chunks that `PairsBuilder` does. So one range may fold while the other reads, and a survivor may do either.
- Every file and page has its preparation's random stamp under its checksum. Any doubt makes the range read the ledger, even in mid-fold, since nothing has been sent by then.

`StandingTest` runs 72 nights with reversals, corrections, late and early days, expiry, a bank that joins, one that leaves, sweeps, restores and damage. Each night's fold must equal a read in every chunk, and a round with no layout in every pair and checksum.
Another case flips, shortens, deletes or puts back an older copy of each file in turn. The bench's digests agreed at both sizes.

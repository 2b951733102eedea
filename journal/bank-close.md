# A bank's close, on two ranges

**Problem.** At [full size](where-the-time-goes.md) a bank took 52 s from the hub's labels to its sums and rings, on one voter that also searched for flows. The aim is about 12. The hub also waited for the table of labels, once for 21 s.
[The earlier entry](the-close.md) has the first changes. Two ranges now halve the passes, and the leader has the flows.

Figures are warm CPU seconds of the bank in [the entry on names](speaker.md), with k = 50, in one process. The machine was crowded, so differences under a tenth are noise. At full size, 0.4 of them are about one second of a range's four cores.

| Work | Before | After | When it runs now |
|---|--:|--:|---|
| Table of labels | 2.4 | 2.1 to 2.4 | While the hub solves |
| Surveying the tiles | | 0.3 | The same |
| Labels, and those of ghosts | 0.4 | 0.4 | |
| Refinement | 2.3 | 0.45 | While the ghosts' labels travel |
| | | 1.7 | After them |
| Sums | 0.6 | 0.33 | |
| Searching the ledger for payers of watched ghosts | 0.9 | 0.9 | Mostly while the hub solves; it was after the sums |
| Labels' files | 13.5 MB | 8.1 MB | After the refinement; it was after the ids |

So 2.0 s must follow the ghosts' labels where 3.8 did. Most of the gain is work that moved, and not work that went.

## Earlier labels first

They are a by-product of the table, since both need the names in the table's order. They now leave before any file is stored, and before the mirrors are read for non-members (fa220cac).
Ranges used to tell each other a row, a key and a label for each account, 264 MB each way at full size. Each now deals the rows of all parts, and the names only of its own, so the labels travel alone: 30 MB. Checksums that need the keys add up over the ranges.

Looking each id's row up through a call took 0.25 s, and one loop over all ids takes 0.04 (7222bb02).

| Other places for it | Verdict |
|---|---|
| Before the sample, with the roster | 3 to 6 s on the critical path, to save none |
| At the leader | The leader is the busiest machine, and 130 MB more would go to each range |

## Settled rows stay in the share

A third of the rows were copied, in case they became unsettled. Of the 4.2 million accounts, 404,000 were unsettled at the start and **only 1,400 became so**. The sieve now copies the former, and counts what each other account loses.
Another pass fetches those that fall under 60% (dce913c3). By [the earlier count](the-close.md#settled-rows-sleep), that spares 1.6 of 2.8 GB at full size.

| The further passes | Refinement, CPU s | Moves in two sweeps |
|---|--:|--:|
| None: all open rows copied, as before | 2.3 | 6,078 |
| For any row | 2.5 | The same, to the byte |
| **For one row in 16,384 pairs, beyond the first 8 million pairs** | 1.9 to 2.1 | 6,062 |

So a large bank may leave about one account in 1,000 unjudged, all of them near 60% inside. Here it was one in 3,000, and 16 moves were lost. Smaller banks always fetch.

Weights, lengths and the rows of busy ghosts need no labels, and are found while the hub solves. The sieve then adds only the pairs whose labels differ, and those between own accounts before the ghosts' labels have come.

## Labels are stored before their ids

A table had each account's published id, which the hub gives only once every bank has refined. At level 4 its parts keep the hub's labels, packed, and the index maps them to ids (fa220cac).
Storing then runs beside the sums, and takes 1.6 bytes an account at k = 2,000 in place of 3.1. Level 3 writes the old form.

My first version stored the labels as if they were the ids, and again if they proved not to be. That fell with the hub's change to send its labels unmatched.

## Sums

Most pairs of a chunk lie inside one cluster, so adding each to its cluster was one chain of additions. They are now summed apart, and only the others are listed.

## At full size

Two rounds on 32 machines, at 96ec38b1. Seconds from the hub's first labels until the last bank ended each stage:

| | Labels | Refinement | Sums | Rings |
|---|--:|--:|--:|--:|
| The first round | 7.3 | 15.0 | 19.3 | 20.7 |
| A later one | 5.7 | 15.3 | 19.4 | 20.1 |

**That is 20 s, where it was 52 and the aim is 12.** The table of labels took 10 s and 21 CPU s at a range, and ended over 20 s before the labels came. A range's profile of the later round shows where the rest went:

| Seconds | What | Since then; none of it is timed at full size |
|--:|---|---|
| 4 | Idle after the sieve, until the hub's holds came | The hub makes them from the paid entries alone |
| 4 | Searching the ledger. A range that folds has never read it, so the search had no marks and read 3 GB. Each range searched all shards for its own payers. | Payers are divided by shard again, and a range goes through its half while the hub solves (c7725b04). The replayed bank's searches then take 0.4 s of wall time. |
| 1 | Idle while it fetched the ghosts' labels | They, and the peers' changes, are fetched beside the refinement (cb77f47b) |
| 0.4 | Finding the members in the peers' lists, before the rings' trips | It is done when the watchlist comes |

## Wrong guesses

- **That searching for the payers early was free.** The replayed ledger was in the page cache, and had one range.
- **That the copy's scattered writes were its cost.** Without the settled rows it still took 0.24 s of 0.34: the cost was choosing the entries. Listing flags four at a time made that 0.22, with the other listings.
- **That splitting the copy into four short loops would help.** It took 0.36 s against 0.34.

## What is left

| Of the 1.7 s | CPU s | |
|---|--:|---|
| Judging | 0.6 | Two sweeps over a tenth of the accounts, of whom one in 70 moves. No cheap test says which. |
| The second reading, and the copy | 0.5 | |
| Holds, changes, fresh memory | 0.6 | Both ranges decode all labels and holds |

The sums could come from the survey and the moves, with no pass. A cut would then be a difference of large sums, and the watched pairs would still need a pass. The rings' four trips between banks follow the sums, and ended 0.35 s after the hub's score on three continents.

Dealing the table's names into spare memory, and not into a file, saved no CPU (2.32 s both ways), and would take that memory from the tiles. It was dropped.

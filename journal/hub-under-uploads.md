# The hub under the uploads

**Problem.** At [full size](the-close.md#at-full-size) the hub took 54 s from the last page to its labels, and had been idle before. Rows, degrees and components were 20 s of that, and the search of tiles much of the solver's 32.
The aim was 15 s, and to cut the merge's 575 CPU seconds towards a floor of 90.

**That was missed: [at full size](#at-full-size) the labels left about 40 s after the last page.** The work now begins under the uploads, but the merge's CPU fell by only a quarter. Figures are from one machine with a load of 50 to 200 on 32 cores, unless stated. CPU times there are good to a fifth, and bytes are exact.

## What leaves when

A row is whole once every bank's far edges are known, and the near ones of its own block. So a page has three parts, and a bank sends all of one kind before the next.

| Part | Leaves | Link at full size, by arithmetic | The hub meanwhile |
|---|---|--:|---|
| Early: the pairs between tiles and with ghosts | After their draw | 11 s | Finds the ghosts, reverses the pairs between ranks, and learns its halo |
| Far: their weights, and the far pairs added since | After the fit | 2 s | Sends the weights after those pairs |
| Near: the edges inside blocks | Then | 16 s | Writes rows, shares degrees and searches tiles, strip by strip |

| Option | Verdict |
|---|---|
| Inner pairs first, as [before](upload-under-the-sampler.md) | No row is whole until the last page. Only read now. |
| Far and near parts, both after the fit (24a4eb40) | The link idles for about 9 s. Kept for a bank that must measure first. |
| Early pairs that the hub only stores | Not built. A hub that is short of CPU would end no sooner. |
| **Early pairs, reversed at once** (6320be7a) | Most of what far edges send between ranks then crosses before the fit. It deals the far edges twice, for 2% of the merge's CPU. |

Whole and layered pages take the same path, as far ones. A round at level 3 sends whole pages after the fit.

No near edge crosses between ranks. Where a block does, the later rank reads up to 16 of the earlier one's pages too, and both put all of that block in their halos.
Ranks that end at blocks would have needed the blocks before the first page.

Strips are written as their parts come, but all that crosses between ranks goes in waves that follow from sizes alone, so a rank can still be replayed.
A divided bank sends two streams of pages, and says where the second begins. Otherwise half of the waves would wait for the end of the first.

**The gateway would have undone this order.** A page's weights have about 36 KB, and messages under 64 KiB went by the leader's one lane in thirteen. By arithmetic they would have taken 25 s, behind the near parts.
Porters now take anything from 4 KiB, and short messages first (5ee89fc6). I found that by reading, since no round under 20 million accounts has porters.

## The format

A gap's context waited for the gap before it, and each row had three loops. Now all possible targets of all rows stand in one line, and an edge is the gap to the last one. There are no counts and no contexts, so each column is decoded in a flat loop.

I had guessed at 1% more bytes. These are bytes a row, on real uploads. The last two columns are ideal code lengths with their tables.

| Graph | As sent before | **One line** | With counts, and gaps scaled by them |
|---|--:|--:|--:|
| Payments in communities of 20,000 | 12.08 | 12.08 | 12.02 |
| Communities of 1,000, and merchants | 10.53 | 10.49 | 10.47 |
| 200 transfers an account | 17.97 | 18.08 | 17.89 |
| DBLP | 4.65 | 4.70 | 4.65 |

`bench hub` sends 1.2% more, since its rows have more even counts than real ones. **No format of edges reaches 20 bytes an account from 20.5**: the best that I priced saves 0.1.

| ns an edge of a full-size page, best and median of 500 | Writing | Reading |
|---|--:|--:|
| Before | 40, 57 | 37, 51 |
| Columns, with a loop for each row | 24, 34 | 18, 25 |
| **Rows by a division or a square root** (91e5efec) | | 14, 19 |

## CPU

`bench hub` at 40 million accounts and five ranks, beside 8e1e7e7a on the same cores. Figures are samples of one profile each, about 37 ms apiece.

| | Before | After | By what |
|---|--:|--:|---|
| Decoding and keeping pages | 539 | 322 | The format. Near edges are never packed before their rows. |
| Reversing, with the halo | 253 | 136 | Only far edges, and the halo's bits are set bucket by bucket: 80 → 21 |
| Sorting and packing rows | 351 | 344 | Near entries need no sort, but are dealt twice |
| Writing their files, with any wait | 162 | 208 | Unchanged, and 52 to 55 in other runs |
| Degrees and components | 313 | 235 | Unchanged, so this is the noise |

**I had guessed at a third of the CPU, and not at three quarters.** No loop has a tenth of what is left. Each of some twenty passes costs one to five ns an entry.

## Labels

They were matched with last night's before any could leave, although the final ids follow anyway. They now leave as they are, unless the table of overlaps shows that over 3% of the accounts have moved (b3d95532).
The stage `lasting ids` fell from 1.5 or 1.6 CPU seconds to 0.3 to 0.9, and needs no array by slot.

That test needs the earlier labels, so the hub still waits for them, now in that stage. Sending labels without it would give up [steady clusters](lasting-ids.md) whenever a bank is late, and make the result depend on timing.

## More machines

| 40 million accounts, for each rank | 5 ranks | 10 ranks |
|---|--:|--:|
| CPU seconds until the components are known | 16.2 | 8.2 |
| … and in all | 24.7 | 14.5 |
| MB sent | 108 | 84 |

At 20 ns a byte at each end, ten need 0.62 of five's time. That is work in one process, and not a time on separate machines. At ten the solver happened to take a longer way.

**The bytes hardly fall.** A rank's halo is most of the accounts that it pays, and it needs all ghosts of each bank that it has rows of. Those tables cross before the first page, so I left them.

Ranks are now cut by work, from the headers' numbers of ghosts (e655db58). Among nine very uneven banks, an account had 13 entries at the largest and 18 at the smallest, of which 7 and 16 were far.
Equal rows would have given the rank with the smallest banks about a fifth more than the mean, if a far entry costs two near ones. It was not timed, and it does not see a merchant's edges, which have few ghosts.

## At full size

A later round on 32 machines, at 96ec38b1. The slowest bank's last page came at about 105 s.

| Stage | Ended at, s | CPU s a rank |
|---|--:|--:|
| `sparsify`: rosters, and all far edges reversed | 88 | 34 |
| `merge`: rows, degrees and tiles | 124 | 61 to 112 |
| Components and a patch | 130 | 10 |
| The rest of the solver, and lasting ids | 144 | 30 |
| Labels, and then holds | 155 | 22 |

**I had planned for banks that keep step, and they did not.** No row can be written before the slowest bank's far weights, and most banks had sent everything by then. So the hub idled, and then had 35 s of work with 17 s of one link left.
Its ranks had equal work, but the slowest machine needed 1.8 times the fastest's CPU for it. Of a rank's merge, tiles were 35%, and no other loop had a tenth.

Two changes followed, and neither has been timed at this size.

- **Banks waited 5 s for the holds and totals** (646d194d). Holds now read the labels of paid entries alone. Above 8 million accounts the totals that guide the banks are estimated: volumes from the survey, heavy rows whole, and a sample for the rest.
  The exact cuts, by which the round is checked, are summed while the banks refine. At 40 million accounts the stage `labels` went from 8.5 CPU seconds to 5.9, and the hub's total rose by about 3.
- **Reading the reversed edges took 9% of the merge**, which smaller runs had hidden: a batch has under a hundred edges for a bucket. Eight buckets are now read at once.

What was left, in order, and [what became of it](plain-rows.md):

1. **Work that needs no far edge could fill the wait for the slowest bank.** Decoding near parts and searching tiles are about half of the merge. The search would have to judge rows without their far weights, and the near rows would be packed twice.
2. **A slow machine sets the hub's time.** Strips cannot move, since a rank owns its rows.
3. A patch of a dozen pairs takes 1.4 s, as all rows' starts are counted again.

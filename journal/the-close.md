# From the last byte to publication

**Problem.** At [full size](where-the-time-goes.md) the hub took 48 s from its last merge to its labels, and the close took 45 more. The aim for both is 30 s, and the limit is 9.
**That is not reached:** [a first round at full size](#at-full-size) took 121 s from the last index. None of the changes below was timed alone there.

Unless stated, figures are from a later round on 4.5 million accounts at three banks, in the shape of `feed --scattered`. Its messages were replayed into one bank of 23 million pairs, or into four ranks of the hub.
They are warm CPU times on a crowded machine, good to a quarter. "Full" scales them by 29 at a bank and 89 at the hub, which ignores the cache and the disk.

## Where the CPU goes

| Stage, before these changes | CPU s | Full | Floor | What the floor counts |
|---|--:|--:|--:|---|
| Bank: coding both layers, with their sort | 0.8 | 23 | 4 | 17 symbols a row, at 5 ns |
| Bank: table of labels | 0.6 | 17 | 4 | Two misses and 60 bytes hashed for each account |
| Bank: labels, and those of ghosts | 0.17 | 5 | 1 | A miss and two symbols for each ghost |
| Bank: refinement | 1.3 | 37 | 6 | A pass, and the doubtful rows twice |
| Bank: sums | 0.22 | 6 | 3.5 | A pass, at 5.3 ns a pair |
| Bank: rings | 0.3 | 9 | 1 | Storing the labels |
| Hub: decoding and reversing, under the uploads | 2.7 | 240 | 30 | As in [the hub's entry](compact-hub.md#full-size) |
| Hub: rows | 1.1 | 100 | 35 | The same |
| Hub: degrees and components | 0.9 | 80 | 17 | A pass |
| Hub: lasting ids | 0.15 | 13 | 2 | Two labels an account |
| Hub: labels and holds; then rings, ids and cuts | 0.8; 0.55 | 70; 50 | 25 | A pass and a half |

So a bank needs 57 CPU seconds once its labels have come, where 70 to 80 were measured on real machines. That is 14 to 20 s on four cores, and it was nearly all of a usual bank's 18.
**The close is bound by one voter's cores, and not by its waits.** The search for flows and the table begin after the upload too. They took 243 CPU seconds, so a minute of that voter, however fast the hub is.

**Trips.** Seven one-way trips follow the last byte: labels, ghosts' labels, changes, ids, sums, the commit and "served". The rings' evidence leaves the same changes by credits, a question, an answer and the bank's report, which makes nine.
That is at most 1.1 s. Where most pairs cross, guessing the ghosts' labels adds up to four. None was removed.

## What was changed

### Under the measurement

A bank's pages are at the hub before it has measured them. The hub now builds its rows, surveys and exchanges the degrees, and finds the islands meanwhile (06571147). A patch then has only its own rows surveyed again,
and the islands are sought again only if it could join any. The labels were the same to the byte.

That moves 80 CPU seconds, or 4 s and a gigabyte between ranks, from after the indexes to before them. It gains nothing if the indexes come first. The hub's stage `measure at banks` shows how long it still waits.

### Settled rows sleep

Refinement copied the rows of all accounts with under 75% of their weight inside: 36% of the accounts, and 12 million entries. Each of six turns read them all. But 7 million belonged to accounts with over 60% inside, which are only judged once they have less.

| Option | Verdict |
|---|---|
| Copy no row above 60% | Saves most, but [loses up to 0.002 of the Rand index](refinement.md#cost). Not built. |
| Fetch such rows when a neighbour has left | Another pass over the pairs for each sweep. Not built. |
| Judge again only those whose neighbours have moved | A tenth of the stage more, but it would ignore the totals, which matter in a ring. Not built. |
| **Copy them apart, and wake a row in the sweep after a neighbour has left its cluster** (8d9e16bd) | The same 23,955 moves, to the byte |

An entry also became one number, which was not timed apart. The stage went from 1.29 s (1.07 to 1.52) to 0.92 (0.80 to 1.17), in nine runs of each side by side.
On a quiet machine, `StageBench 1200000 18000000 12 2 3` took 56.4, 59.3 and 66.0 ns a pair before, and 48.8, 49.7 and 51.6 after. So it is a sixth to a quarter, or 2 to 3 s at full size.

My first single runs showed a third. Half of that was the machine.

### Searches beside the sweeps

A bank with payments to non-members answered the hub's screen only after refining, so the rings were proposed a round trip later, and the ledger was searched later still. It now answers before its sweeps.
The members' names are read as soon as the watchlist comes, and not after the sums (fc9bb36e). Both wait on a cold disk, which one machine does not show, so neither was timed. The timeline now has a span for each search.

## What failed, or was not worth it

- **Faster coding in the same format.** Writing an edge takes 58 ns, and so does reading it. I coded the weights in flat loops, with no division and no branch on a row's end. Writing them went from 20 to 17 ns, and reading the second layer from 41 to 35,
  while the untouched first layer's two readings differed as much. That was 130 lines for a second of CPU at a bank, and was dropped.
- **The sums in the first pass**, with corrections for the moves. The rings' pairs need the watchlist, which comes later, so the second pass would stay.
- **Storing the labels before the ids have come.** The payers' payments and the evidence's trips take as long, beside it.
- **The table of labels** has no method above a tenth of its profile.

## At full size

One first round on 32 machines, at 37950653, with all of the above. No bank needed a repair. The last page came at 196 s, the last index at 198, and the round took 319.

**I had guessed wrongly that the rows would hide under the measurement.** It ended 2 s after the last page, so moving the components ahead gained nothing. The rows cost 2.4 times my scaled figure, and the five ranks ended them 8 s apart.
The searches beside the sweeps took 1.4 s, and the payers' 2.

| Step | Seconds until the last machine ended it | CPU s | Aim | How |
|---|--:|--:|--:|---|
| Rows | 19 | 242 at the hub | 3 | 2, 5 |
| Degrees and components | 9 | 93 | 2 | 2 |
| The solver | 32 | 360 | 10 | 2 |
| Lasting ids, which a first round lacks | 0 | | 0.5 | 3 |
| Labels, and those of ghosts | 9 | 17 a bank | 3 | 1 |
| Refinement | 18 | 55 a bank | 6 | 1 |
| Sums, rings and storing | 7 | 23 a bank | 4 | 1, 4 |
| Waiting for the hub to join the flows on one thread, and publication | 26 | 28 at the hub | 1 | 1 |
| All | 121 | | 30 | |

## What is left

The aims are estimates. The hub's three steps are 700 CPU seconds, or 35 s on all of its cores, so overlap alone cannot reach them.

1. **Give the flows and the table other cores.** This is the largest step, and part of [the divided bank](divided-bank.md). The search shares nothing with the round but the cut, so an idle follower could begin it at the request.
   The sieve and the sums go tile by tile. Only the moves and the woken accounts are shared, once a turn and once a sweep.
2. **Send the far edges first, and write rows as the near ones arrive.** [Done](hub-under-uploads.md), with a format in columns. The merge's CPU fell by only a quarter, and at full size it still ended 19 s after the last page.
3. **Send the fresh labels unmatched.** [Done](hub-under-uploads.md#labels). Each bundle leaves once it is coded. The holds and totals follow while the banks swap labels and begin their sieve.
   The seven trips remain. That of the ids is hidden by the banks' sums, so six are waited for.
4. **Find the payers of watched ghosts early**, from the ghosts' tiles, when the watchlist comes. Their search of the ledger and three trips then leave the tail. That is about 2 s.
5. **Holds from the paid entries alone**, with estimated totals. [Done](hub-under-uploads.md#at-full-size), after banks had waited 5 s for them.

Aggregates that the banks supply were not tried.

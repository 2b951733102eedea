# Counting by name

## The problem

Three sets of rules had tried to tell from a row's content whether it was already saved: [landmarks](loads-and-misreads.md), [digests of rows](excerpts.md), and
[marks of dates and references](bugs/each-transfer-counts-once.md). Each closed the cases that were known and left new ones. By 0.4 they were about 5,000 lines, and 18 small ordinary inputs still gave a wrong graph, all but one in silence.

The cause is that a repeat and a second payment can have the same bytes. And the comparison ran in `ingest`, so a feed had none: a consumer that restarted and batched anew saved 150 rows for 50, though every row had an id.

| Shown by | Cause |
|---|---|
| One id counted twice: in two batches, in a file and then a batch, twice in one file | Only files were compared, and only with earlier loads |
| A file counted again five hours after its batches | Marks of posted rows were dropped, and nobody was told |
| A payment was left out under an id that differed in case or a hyphen | Marks had 32 bits of a normalized id |
| Corrections, change events and reverted payments added weight | The ledger could only add |

## What was chosen

Senders name transfers, and the replicated ledger decides as it applies a batch. [The rules](../docs/ingest.md#counting-once) are the same on every path. Whatever they cannot settle is refused. Change streams later got [a rule of their own](row-keys.md).

- **Decide, then post.** `Decision` reads only, and `Postings` cannot refuse. That gives all or nothing with no undo, and the dry run is the first half alone.
- **A name keeps its row,** in about 13 bytes: both accounts' numbers and the amount. A digest of the content would be 5 bytes less, but a correction could then not take the original out of its day, nor a refusal say what differs.
- **A pending row with no version is not recorded.** Otherwise every growing export in which one row settles would need `--correct`.
- **The horizon is a set of days,** not a date. One row dated next year cannot then close all days before it.

### Files with no ids

A file is many batches, and may be killed between any two. The verdict on a day needs all of them, so it is made from the sums of dry runs, before anything is saved.

| Option for equal rows | Verdict |
|---|---|
| The sender groups them, and sends a count | Needs the file sorted |
| Each copy has a name of its own | Adding a file on top of saved rows must search for a free number, which is quadratic in the copies |
| **One name with a count. The k-th copy raises it to k.** | Chosen |

A new day, a grown one, a saved one and `--resume` then all turn out to be the same operation, a maximum. It can be repeated and reordered, so a killed load needs no record of which rows it has sent.
The bank only remembers how many rows each load has added to each day, and the verdict leaves those out.

`--as-new` is the one operation that is no maximum. The first plan kept the last load's number beside the count, which doubles rows if a second load comes between a kill and its resumption.
So each such row gets a second name, of its load and its copy. That doubles what these rows cost, and only these.

Two loads at once could both pass on stale counts. Each batch therefore carries the bank's *basis* from before the first dry run, and is refused if another file has been saved from since.
A lock would need a timeout, and a killed load would hold it.

### Rows named in two ways

A file with ids cannot be compared with batches that had none. Undated rows may be of any day, so by the plain rule one undated batch would stop every later file, however unrelated.
Accounts are numbered as they first appear, though, and so a row with an account outside those rows' range of numbers is provably none of them. That costs two numbers for each day and way, and guesses nothing.
It helps small trials and new sources. A real overlap is still refused, as is any file on a day that surely has such rows.

Names are a digest of the row, mixed with a number for the name space. The name that a payment had while its bank was no member then follows from the same 12 bytes, so nothing more is logged for it.

## What the first version got wrong

- One row with `copy` at a billion made the apply thread add a billion copies. A batch now adds at most 16 million.
- With the ids out of the heap, its guard went too, and a feed that began a stream for each batch would have filled it. Streams are now bounded.

## Figures

The aims were 400,000 rows a second with ids, and a p99 under 25 ms at 7,700 a second. **Both are narrowly missed**, [on a quiet machine](#on-a-quiet-machine). The first runs had three voters and the sender on six cores of a machine
whose load was 60 to 190 on 32 cores, where 0.4 misses both too. Only the CPU times mean much, and each is from one run. The voters' total includes compiling and their warm-up.

`crosscut feed DIR --accounts 1000000 --transfers 10000000`, and then `--night 1 --rate 7700 --seconds 20`:

| | With `--transaction-ids --day` | Five columns | 0.4 |
|---|--:|--:|--:|
| Rows a second | 105,000 | 200,000 | 210,000 |
| CPU µs a row, three voters together | 17.5 | 10.2 | 10.3 |
| CPU µs a row, one voter's apply thread | 1.6 | 0.55 | 0.3 or less |
| Slowest of 77 acknowledgments, ms, in two spans | 215, 113 | 99, 74 | 93, 47 |
| Bytes of disk a name | 21 | | |

- The best rate with ids was 238,000 a second, over 20 million rows at a load of 58. The apply thread is the only serial part, and its 1.6 µs would allow 620,000 on a core of its own; that is computed, not measured.
  About half of its samples are in [the table](table-of-names.md).
- Plain rows cost the voters what they did, but that also has the gain of the new log in it. With the old log in both, 20 million took 155 CPU seconds against 134. Totals are now added up in the apply thread, since trimming and corrections need that.
- A name takes 21 bytes among a million accounts, and 2 more where their numbers need four bytes.
- Digests for a file with no ids: `crosscut bench bulk --accounts 300000` loads 4.5 million rows twice. All its processes took 247 CPU seconds, against 161 in 0.4. Each row is now read in a dry run first. Its name has one byte for a value, so about 12 in all by the table's layout.
- A lone voter took 137 million rows with ids, and then knew all of a file of its first 1,000.

### On a quiet machine

32 cores with nothing else, and three runs of each version, alternately.

| | Now | 0.4 |
|---|---|---|
| `feed` of 20 million owned transfers and their mirrors, s; now with ids, in 0.4 without | 52.3, 48.3, 57.1 | 17.5, 16.1, 18.8 |
| Then at a bank's share: p99 in ms, of 134 batches in each of three spans | 29, 20, 18; 20, 16, 18; 24, 27, 18 | 17, 12, 14; 18, 13, 11; 47, 17, 15 |
| `bench bulk --accounts 1000000`, a file with no ids, thousand rows a second | 401, 493, 432 | 879, 923, 831 |
| `bench round --seed 774`: loading, s | 30.0, 27.9, 25.3 | 22.1, 17.6, 17.2 |
| Its CPU seconds | 727, 665, 594 | 528, 434, 431 |
| First round, s | 6.49, 6.83, 6.02 | 6.91, 6.62, 6.42 |
| Later round, s | 6.17, 5.82, 5.63 | 5.85, 5.71, 5.33 |

So ids go in at 350,000 to 413,000 owned rows a second, into a table that was in the page cache. A file with no ids costs about 4.6 CPU µs more a transfer with one voter a bank, and halves a bank's bulk rate.
That has the new dictionary and the bins in it too; the three were not timed apart. `run` pays it needlessly, since its cluster never sees a second file: it could send by offsets.

## The model of nights

`NightsModelTest` was written apart from the ledger and the client. It sends true payments as files, batches and streams, with corrections, change events, kills, races and restores, and compares every pair's sum.
With `-Dseeds=40` that is 81,122 steps in 46 habits, and the owned rows were exact after each. A planted fault, a correction that did not take its original back, failed 11 of one seed's 46 stories.

| Habit | Steps refused | Of which the advice gives the truth |
|---|--:|--:|
| Ids, with or without dates or versions, and change events: any file, batch or stream | 0% | |
| No ids, by key or offsets; growing files; dated rolling or nightly files | 0% | |
| Ids, and corrections that nothing marks | 17 to 20% | All, by `--correct` |
| Dated files that repeat the last row of the night before | 31% | All, by `--resume` |
| Undated nightly files with a standing order | 73% | All, by `--as-new` |
| Undated overlapping files with a standing order | 61 to 82% | None: only a date or an id can tell |

It found one bug, at seed 34: after one bank's restore, `--as-new` gave the other its mirrors again. It also showed that a mirror in doubt is left out in silence if its owner has no doubt. That stays, since a mirror may refuse nothing.

## What stays

- A false declaration gives a wrong graph: one payment under two ids, or a wrong `--as-new` or `disjoint_from`.
- A feed that writes the same names between a file's dry run and its batches can get it refused halfway. What is saved then is right, and counts once.
- An incoming payment from a non-member is named by its id and its payer's account, since the bank's name may change. Correcting that account leaves both rows in the total. No edge is affected.

## Details that the manual leaves out

- **A correction** to 0 is refused if a payment and its reversal share the id, also if its file has that reversal as pending.
- Versions are numbers or times, and one of the other kind counts as none.
- **A mirror with no id** is skipped. Once its bank has left, it is saved like a row with no id, but is repeated if it equals a saved one and its batch repeats saved ids.
- **Offsets.** At a saved offset a higher version applies, and a new id is refused unless the bank may have forgotten it.
- **Another way.** A batch is refused for a day that was loaded in another way, which includes by release 0.4, only if it is dated and its source has never sent in this way before. Rows before a `changeover` are not skipped if they correct a saved id.
- **The horizon.** A bank always keeps the ids that it saved, or that are booked, in the last three days, unless a shorter window erases them. Undated ids stay ten days, since they may be booked up to a week after they came.

# Files counted twice (F1, F2, F3, F4, F13, F14, F15, F20, F21, O3, O4, O19, K11)

**Found by** a tester of files and loads, partly from public bug reports (F), and a tester of restores and upgrades (O). K11 was known.

| Id | How it showed, nearly always with exit code 0 | Cause |
|---|---|---|
| F1, F2 | One corrected cell, a row number or a time of export doubled a night | All further columns were one digest for the whole load |
| F3 | A new day's `--rates` doubled the old rows | Digests were of converted amounts |
| F4 | Two runs at once both won | Nothing tied the saving to the asking |
| F13, F21, O3, O4 | `--resume`, a failed night run again, a restore or an upgrade doubled rows | Those paths asked no bank, or one for all |
| F14, K11 | Small overlaps passed | 256 sampled rows and 48 landmarks |
| F15 | A sort code passed for a date, and a month was dropped | Any digits with hyphens were a date |
| F20 | After a killed load, no newest-first file loaded | A load could be finished only by row numbers |
| O19 | A file of 0.2 that had grown was saved whole | Only single payments were matched with sums |

## Fix

Two sets of added rules had not closed this, so `Planner`, `Inquiry`, `Resemblance`, `Sample`, the landmarks and the filter of days are gone.

- Each row is sent with a digest of its five fields as written, and four bytes for each telling column (`Marker`). Banks keep them in a
  `RowTable`, and do not read them.
- Every row is paired, one to one, with the saved rows of each bank that would get it (`Pairing`, `Group`). There is one path. A killed load
  is only some saved rows, and the next run is a new load of the rest.
- A bank takes a batch only while its load is the newest, and its first only on the loads that were compared. The loser waits and compares again.
- A load names the oldest that it relies on, and the bank keeps those marks. Otherwise a window of a week would let a month's export bring
  its first days back.
- Loads of 0.3 have no marks. Their sums still show exactly a file that has grown at an end, and all other owned rows are searched for.
  For 0.2, a run of a pair's rows that makes up its count and sum is now evidence, at each bank by itself.

`--as-new` had to be added. `--load-id` was the only way to call rows new, and it also doubled those that were surely saved, so for a growing
export with one recurring payment no advice worked.

## What two rows cannot tell

An equal row on the same day is an overlap or a second payment. An equal reference on the next day is a corrected date or a daily order. So
`Overlap` looks at the neighbours: an export that repeats one row repeats most of that load or day. Those shares (a half; a quarter
for corrections) and the four days are judgments, and were not fitted to real exports. Where they fail, the file is refused.

One case is a guess. Rows with no date and no reference that equal saved ones are taken as new, with a note, if they are at no end of either file and
chance explains them. Refusing them all was considered: nearly every large second file in the five plain columns has such a row by chance.
At first any share under 1% passed for chance, which let 60 re-sorted rows among 20,000 count twice. Now the file's own repeats give the rate
(`Chance`), and a file with none may share nine rows with one of its size. Below that, an overlap and a few repeated payments are the same
bytes, so such an overlap still counted twice, until [a later fix](rows-sent-again.md). Undated standing orders now need `--as-new`.

## Wrong guesses

- Skipping stored rows by their days, as 0.3 did, would save the bank's reading, but trusts the very column that may be wrong.
- The model found that an older export, run after a newer one with a date moved forward, doubled that row.
- At first a corrected amount was simply a new row, added beside the old one. Now the rows that a file lacks are counted too. That shows a correction
  only where the file reaches over all of that load.
- Refusing a corrected date was safe, but the saved row keeps the old one, so a growing export was then refused every night.

## Loads never expire

That lead is true only without a window, when their transfers never do either. A note is now about 200 characters, where it was 1,100 or more,
and the heap is counted by its length.

## Tests

`NightsModelTest`, `LoadsTest`, `LookalikesTest`, `OldLoadsTest`, `MarksTest` and `FilesTest`.

With `-Dseeds=10` the model ran 2,544 steps, each right or refused with advice that worked; CI runs two seeds. Twenty seeds had found two more
rows with a moved date, whose stories are now a test. Every export in it has a daily order, and half have a new path each night. Shares refused:

| Further columns | Growing | Rolling | Nightly | With a boundary row |
|---|--:|--:|--:|--:|
| Day and reference | 0.8% | 0.7% | 0% | 0.8% |
| Day and time | 2.5% | 11.5% | 0% | 0% |
| Day | 2.5% | 18.4% | 0% | 70% |
| Reference | 55% | 61% | 0% | 64% |
| None | 49% | 81% | 76% | 86% |

## Cost

A row takes 12 to 32 more bytes of disk at each voter, and 8 to 28 more through the log. Each `ingest` has its banks read those once, and fetches the equal
rows. The client needs 8 bytes of heap a row. A bank with loads of 0.3 has each file read twice. Loads to one bank take turns.

On four cores that other tests were using, 6 million rows with a time and a reference loaded in 59 s, and the same file grown by 500,000 in 77 s. Nothing larger was run.

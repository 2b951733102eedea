# An order's next payment passed for a saved row

**Found by** two testers of clients, in the [new comparison](each-transfer-counts-once.md). The first row and the last two were known issues.

| How it showed | Cause | Fix |
|---|---|---|
| An order rolled out of an export as its next payment rolled in. The file was refused, and the advised `--resume` dropped the payment. | `--resume` settled every doubt, but a job gives it for the overlap, and says nothing of such a row | It settles none where the file may not reach the saved row. The refusal says so. |
| With exit code 0, so vanished a second payment of the same day, and one that kept its `created_at` | Only other days were tested for having rolled out | Times and codes are too, and a second date that stays counts as a reference |
| One reference with a letter hid all new ones | Codes of two forms were not compared, and counted for nothing | The form is that of most. Codes that cannot be compared count against the pair. |
| A whole new file was "already saved" | Neighbours outweighed a column that differed in every row. Times in a column of their own, Spark's INT96 times and a fifth telling column were not read. | All of these count |
| 100 dollars passed for a saved 100 euros | Digests are of amounts before `--rates` | A converted row's currency is a clue |
| Monthly orders were refused beside an unchanged second date, or under a `statement_date` | Either could be a second export | Whole weeks or months apart, the first is an order. So is the second, if the files have several such dates. |
| An order that recurs every three or four days was refused each time | Only saved rows of close days showed that it recurs | All do (`Candidates`) |

## One rule

Each kind of pair had its own condition in `Overlap`. Now `Likeness` is a table of verdicts by how much of the load the file repeats, and three tests can move a
verdict by one step. That is easier to check, but not smaller: there are four more kinds, and those tests still have a case for several.

## What cannot be known

A payment on Friday and an equal one on Monday under one reference, in an export that begins on Saturday, are an order or a booking that was moved. Letting `--resume` add such rows
was considered, and would double the second kind every week. So they are refused until `--as-new`, once for each order. A column that is called an id settles it.

**Wrong guesses.** Two months' orders first passed for two days', because day and month were exchanged in dates that cannot be. A known order's reference also hid that
one of its payments had come again under its own id.

A tester of these fixes found four more. A single `statement_date` had been let through for a few rows, and so doubled a re-sorted overlap: that was undone, and such orders are still refused.
An id that counts from 1 in each file passed for a lasting one, so `--resume` dropped a month. An id that changed outweighed one that stayed. And in batches of one row, columns were judged
otherwise than in a file and then not compared, so later payments of the day vanished; columns that cannot be compared now leave doubt.

## After a quiet day

Another tester of clients lost five daily orders with exit code 0. A load had Sunday 31 January, with nothing but those orders, and the next file began on `01/02/2027`. That may be 2 January, so
Sunday seemed to be inside the file, which then had all of the load but five rows with a moved date. Now either file, or the saved row, can show the order of day and month.

That passed the tester's case, and failed the model's new habit of quiet days. One late row of Sunday made a file reach over it, whatever the form of its dates. So a saved row from before the file's first full day
never counts as moved. The model also had `--resume` drop an order from an older export whose other rows were all saved; that doubt now needs `--as-new` too.

Over ten seeds, 3,781 steps were right or refused with advice that worked. The new habit has 1% of steps refused with an id, and 41 to 47% with only dates or the orders' references, since nearly each of its files begins with a late row.
The other shares moved by under four points.

**Cost.** The model's shares of refusals are as before. Its new habit, orders under one reference, has 3% of steps refused in growing exports and 17 to 21% in others, over nine nights.
It now also checks that `--resume` drops no dated order. A row whose date really was moved out of the file must be left out by hand, unless it has an id.

**Tests.** `StandingOrdersTest`, `LookalikesTest`, `SentAgainTest`, `ParquetTableTest` and `NightsModelTest`.

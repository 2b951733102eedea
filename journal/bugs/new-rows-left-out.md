# New transfers were left out as saved

**Found by** a tester of files and loads, in the [new comparison](each-transfer-counts-once.md). Nearly all ended with exit code 0, and `--as-new` did not help.

| How it showed | Cause | Fix |
|---|---|---|
| February's standing orders vanished beside an unchanged `payment_created_at` | That name passed for the booking date, and hid the other | An order's dates never hide another |
| A second payment of the day vanished, though its memo or time differed, or the first had been reversed | The same day and reference, or the same second, were sure by themselves | They need their neighbours, or else no column against them. A time that many rows share is none. |
| After a Sunday with only three sweeps, every night's sweeps vanished | Each undated file "had all of" Sunday's | So few must be at an end, the file must also have the last load, and `--as-new` overrules it |
| A rolling export lost an order that recurs every third day | The payment that had rolled out passed for a corrected date | A saved row from before the file's first day is not missing from it |
| With dates such as `15-03-27`, the advised `--resume` dropped every daily order | Unread dates counted for nothing | A column that is named as a date tells rows apart by its text. Two more forms are read. |
| After a change of time zone, `--resume` doubled the rows that crossed midnight | Only those of the same day were in doubt | If most times are written anew, so are the moved days |
| A spreadsheet dropped the zeros of half of the ids, and they were saved again | Corrections were looked for only in up to a quarter of the rows | A tenth that is kept is enough, if as many rows are new as are lacking |

**What failed.** The last rule first refused older exports after a restore, which lack rows and replace none. It also refused the resumption of a killed load,
but that was the test: its kill interrupted the bank's own thread, which then had a load's range without its rows. So those two tests had been checking less than they seemed to.

Rows that a feed has posted were [compared later](rows-sent-again.md).

**Cost.** The model's shares of refusals moved by under one point. The client keeps 16 bytes for each negative row. **Test.** `LookalikesTest`.

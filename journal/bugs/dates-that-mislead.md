# Rows doubled or dropped by a date that is the export's, pending or unread

**Found by** a tester of clients, who exported one true list of transfers in many styles.

| How it showed | Cause | Fix |
|---|---|---|
| A weekly export with `created_at` and `file_date` saved 1,260 transfers for 840 | The export's date came first, and whole weeks passed for standing orders | `file_date` and `synced_at` are known. Under any name, a load is in doubt if much of it keeps its second date, some of those are fresh, and the file has one day. `--resume` settles that. |
| `date` beside a scheduler's `execution_date` doubled each night | The second hid the first | Both are kept |
| A rolling export dropped an order's pending payment | With no date, it was paired with one that had rolled out | A row gains a date and seldom loses it, so that pair is in doubt, and `--resume` does not settle it |
| The same with a date such as `270301` or a Unix time | A column that differed in a few pairs counted for nothing | In undated files it is another code. Equal rows are paired first. |
| Pending rows were refused under equal ids, and `--as-new` doubled them | The id was not looked at without a date | It is. Without ids, such pairs count if they are most of their day. |
| A payment that was repaired to another account, and booked a day later, counted twice under one id | The digests that lack an account had the date | Under an id they lack it too. No release has stored the old ones. |
| A corrected amount under the id `7007.0` was added | It was a decimal number, and so no code | A `.0` after four or more digits is dropped |

## What lost

- Doubt wherever a second date stays. Each payment of an order keeps `created_at`, so every file of orders would be refused. Orders are seldom fresh, and an export's newest rows always are.
- Reading more forms of date. Banks store the marks, so saved rows would no longer match, and the next form would be missed again.

## Still open

| Case | Has the bytes of |
|---|---|
| An export's date under an unknown name, with no second date or no fresh one | A week's standing orders |
| An order's next payment in a rolling export with only references | The payment that has rolled out |
| Another account and another date under a mere reference | Another tenant's rent, paid a day later |

## Cost

A rolling export with pending standing orders and no ids needs `--as-new` each night. So does an undated one in which an order's unread date differs; a row of it with a corrected memo must be left out.
A file of little but orders, one of them new, needs `--as-new` once. So does a file whose `transaction_id`s begin again, where one meets the same amount and account.

**Tests.** `UntrustedDatesTest`, and `SentAgainTest` for ids.

## Three of these fixes lost or doubled rows

**Found by** a second tester of loads, who compared with the code before them.

| How it showed | Cause | Fix |
|---|---|---|
| Orders that were pending at each month's end were dropped from the third month on: 300 of 330 saved | A saved row never gains its date, so it paired with each later payment, and those were most of their day | They count only if most were booked within four days of that load's last day |
| `date` beside `execution_date` doubled 200 rows where it was the export's, and dropped orders where it was the order's | It came first | It is kept only where the execution date is one day, and comes second |
| Weekly orders were dropped where `file_date` was the day of payment, beside `created_at` | The name was taken for the export's | It is a statement's date, which may be either. A growing weekly export with those two needs `--resume`. |

Asking that half of the load be pending was tried first. It refused rolling exports, whose pending rows are one day of several. `UntrustedDatesTest` has cases for all three, which failed before.

# Rows counted twice after a feed, a correction or a small overlap (K11)

**Found by** testers of clients. All but the last were known issues.

| How it showed | Cause | Fix |
|---|---|---|
| Posted rows were saved again from a file | Banks kept nothing of single posted rows | A bank marks those that have a date or a code, with the client's own `Marker`. A feed is then one more load. |
| A row came again alone with a corrected amount | Rows were found only by all five fields | A second digest leaves the amount out (`ReferenceKey`, `Amendments`) |
| Or with another payer or payee, even under a `transaction_id` | Both digests had both accounts | Two more each leave one out |
| Or with another date | Beyond four days, an equal reference was a standing order's | Only on a schedule, or in company, and never under an id |
| Up to nine undated rows passed for chance | A file with no equal rows was given one | The rate is measured, and may be zero |
| Rows of the same second came again under codes of the export's own | The code was looked at first | They are in doubt |

## What lost

- Refusing every undated row that equals a saved one. Two generated nights of 300,000 payments had three such rows, each at a bank whose files had none among their own. So
  equal rows are too rare to give the rate. Equal accounts and equal amounts are not, and `Chance` multiplies those.
- Marking posted rows that have only the five columns. Nothing would tell them from payments that recur, so every feed would pay for refusals alone.
- Keeping all posted rows' marks. At full size a bank would gain over 4,000 files a day, which each checkpoint names. It keeps 2,048.
- One digest without either account, which would save 13 bytes a row. Two runs of a day that number their references alike would meet at each equal amount.
- Refusing every row that differs from a saved one in an account alone. Tenants pay one landlord the same sum under "Rent 03", so each later file of the day would be refused. Where a file has
  such rows among its own, another account is therefore another payment.
- Searching the stored marks for a reference. They have 32 bits, so a large night would meet hundreds by chance.

## A load that had ended at one bank

A tester of restores found that such a load of an undated, grown file was refused when run again. The finished bank's saved rows were counted but not compared, so the file
seemed to lack them. They are no longer counted (`LoadsTest`).

## A corrected account beside tenants

One pair of tenants anywhere in a file let every corrected account in it count twice, and a large file always has such a pair. The exception now holds only for a row whose own reference is on another row
of the file. Asking for the same payee and amount as well was dropped: a landlord's second tenant is often the only one in the afternoon's file. `SentAgainTest` shows both. It costs a refusal, which `--as-new` settles,
where that tenant's reference is also the only one of its kind.

## Still open

Each of these has the same bytes as something that is ordinary, so any rule is wrong for one of the two. Each has a test in `LoadsTest`, `SentAgainTest` or `StandingOrdersTest`.

| Counts twice | Has the bytes of | A refusal would stop |
|---|---|---|
| An undated overlap within the measured chance | Payments that are equal by chance | Nearly every large second file in the five plain columns |
| A date moved by whole weeks or months under a mere reference | A standing order's next payment | Each file in which an order pays for the second time |
| Another account, under a reference that other rows of the file have | Another tenant's rent | Each later file of a day |
| Posted rows with five columns, in a later file | Payments that recur | Each file of a bank whose feed has posted its standing orders, dated or not |
| A batch after a file | The same | A feed, which has no option to answer with. Its key alone decides, and two identical rows are two transfers. |

The reverse cases stay refusals, since loading them unasked would add to that table. A tester of loads had two, and `--as-new` loads each.

| Is refused | Has the bytes of |
|---|---|
| A second payment between two accounts under the day's reference | A corrected amount |
| An order's second payment that is off its week, or within four days | A corrected date |
| Orders with no date, or one `statement_date` | An overlap |

## Cost

A file's row with a reference takes about 39 more bytes of disk and 24 through the log, and the bank reads its table a second time. A posted row with a date or a code takes 20 to 80 bytes, and about as many through the log. Neither was timed.
Batches with only the five columns cost nothing more. The ledger's checkpoint is version 6, and older ones are read.
Rows that were loaded before the digests without an account are not found by them.

Converted rows that were loaded before currencies were a clue look as if they had no rates, and a tester of loads had a file refused that had only grown from them. They are now taken for the
rows of a longer file that begins or ends as theirs did, and for its unconverted rows first. Any other file that has them with no reference needs `--resume`.

**Tests.** `SentAgainTest`, `StandingOrdersTest`, `LookalikesTest`, `LoadsTest`, `MarksTest` and `NightsModelTest`, which sends a corrected row each night.

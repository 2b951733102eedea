# The new comparison of files misread its clues

**Found by** a tester of the fix for [double counts](each-transfer-counts-once.md), within half an hour. Release 0.3 had none of these.

| How it showed | Cause | Fix |
|---|---|---|
| A month's payroll was "already saved" | `payee_registered` passed for the booking date | Names of parties do not |
| So was a second run on the same day | Its time had a column of its own, which was ignored | A dated file's other columns are compared too. If they differ in most rows of the same day, the file is in doubt. This also covers the first case, and any column that is not understood. |
| With dates such as 04/05/2027, next month's standing orders vanished | They were read as a day after 03/05, and taken for corrections | A day after the 12th shows the order. Without one, only a missing row shows a correction. |
| A day that was exported again with new references counted twice | That was in doubt only for a few rows | It is in doubt for most rows too. Hyphens in a code do not count. |

**What failed.** The last rule first refused 20,000 equal fees of which half were new. It now asks that hardly any reference is kept.

Standing orders with only a `statement_date`, with an unchanged `created_at`, or daily under one reference were still refused. [A later fix](next-payment-left-out.md)
lets most of them through.

**Cost.** Four more bytes a row for dated files with further columns. **Test.** `LoadsTest`.

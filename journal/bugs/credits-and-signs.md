# Credits read as payments, and signed debits as reversals

F7 and F19, found by a tester of input files.

One `FEE` among `DEBIT` and `CREDIT` cleared a column of suspicion, a `K` in a column called `Debit/Credit` counted as a debit, and
`--credits` was ignored where no column was known by its name. Debits that were both marked and negative were saved as reversals.

`DirectionWatch` now weighs a whole column, and refuses an unknown mark in one that is named for directions. `--credits` and
`--skip credits` are errors if no file has a column to apply them to. If most debits are negative the file is refused, and
`--credits signed` reads it. Guessing the convention from the signs was dropped: a day with one reversal looks the same.

`SameRulesTest` and `AsMeantTest` show both. A batch whose column of directions marks mostly negative debits now gets 400.

A tester of clients then found `Cr.`, MT940's `RD` and `RC`, a `type` that is always `CR`, and `is_credit` saved as payments. Marks now lose their
punctuation, a reversal's mark counts for the column and is refused, a column named for a kind needs only a majority of marks, and a yes or no
under a name that is itself a mark is a direction. The same tests show it. A lone `CR` under a name that says nothing still passes: it is also a country.

A later tester of clients found `D/H`, flags written as `1.0` or as `X` and nothing, and longer headings. More headings are now known, and empty cells are
the side that is not marked, which also lets a statement with only `CR` be read. `+` and `-`, or `Deposit` and `Withdrawal`, count only under a telling name or
with nothing else beside them. `I` and `O`, and `D` and `H`, did too, until a tester of loads had a `payee_type` and a `priority` refused; they need the name; as ordinary marks they would have refused a `type` column of deposits and transfers. Under `--credits signed`, a folder's file with no
such column had its debits saved as reversals, and is refused. The advice for incoming credits with a minus went in a circle, and no option read them.
`--credits negative` does (`AsMeantTest`). Letting `signed` find the side that has the minus was dropped: a quiet day with one reversal would be read backwards.

## A credit that is posted alone

A tester of clients suspected it, and it was so: a batch of one row with `flow=incoming` got 200 and was saved the wrong way round, though two such rows got 400. So did any number of rows with
`flow=IN`, `txn_dr_cr=C` or `sign=+`. A column was known by having both marks, or a word twice, and a feed that posts each row alone shows neither.

One spelled-out word is now enough, unless the column is named for free text or for a party, as `memo` is. Any mark is enough under a name that ends as a direction's does. Those names are not taken
for the column of directions outright, which would refuse `payment_direction=internal` and `flow=checkout`. `SameRulesTest` has eight cases that failed, and seven that must still pass.

## A signed statement with no column of directions

Suspected by a tester too. Where a minus means money out, each payment was saved as a reversal and added no weight, with exit code 0.

The file alone cannot tell: a night of refunds has the same bytes, and the refusals of corrections advise sending one. But a reversal has a payment to reverse. So where a quarter of the new rows that a bank pays have a minus,
`Signs` draws pairs, adds up their rows, and asks the bank whether those that stay negative have any weight. If too many have none, the file is refused. The bank answers from its sums and not from its marks, which would
miss partial refunds and posted payments. Other files cost a bit a row. `SignedStatementsTest` shows it.

No option was added to read such a statement. A transfer inside the bank is in it twice, once with each sign, so turning rows round would count that twice.

Still read as reversals, with a test that is expected to fail:

| Case | Has the bytes of |
|---|---|
| Under five such rows, or under a quarter | A first load, whose reversals are of payments from before it |
| Pairs that have all been paid before | Refunds |
| A batch | A reversal that overtakes its payment, which the bank must take |

A tester of clients found two faults in that fix. `--credits`, given for one file of a folder, spared the others the question; it now counts only for a file that marks credits. And a bank of an earlier build,
whose reply has no `refunds`, caused a stack trace; the file is now refused with that cause. That one has no test.

## Both legs of a transfer

Found by the same tester. A statement has a debit and a credit for a transfer between two of its accounts, and under `--credits incoming`, the first advice, each counted twice. `Legs` now looks for each such credit among the debits,
and refuses the file if over 1% are there. It costs eight bytes of heap for each such row, only under those options. `AsMeantTest` shows it.

## More credits that passed for payments

**Found by** a second tester of loads.

| How it showed | Cause | Fix |
|---|---|---|
| A double-entry ledger under `--credits payments` saved 100 for 50 | Legs were sought only where credits are turned round | They are sought there too |
| Four equal credits and one debit were told to skip all credits | One debit answered for each | They are paired one to one |
| A lone `CR` under `DB/CR` or `txn_dc` was saved | Few short forms of the name were known | Any two, in either order |
| `inflow`, `Received` or `Gutschrift` beside `Belastung` | The words were unknown | They are known, but not in a status |
| One `Fee` hid withdrawals and deposits | Faint marks counted only with no other value | Nine rows in ten are enough. Fewer would refuse files whose `type` is also `Transfer`, and whose columns say who paid. |

A list of words has no end, so unknown ones under an unknown name stay open. So do two legs in two files under different references, which have the bytes of two payments.

**Cost.** `--credits payments` takes eight bytes of heap for each row that may have a leg. **Tests.** `AsMeantTest` and `SameRulesTest`.

# Ten of twenty public statements are refused for their totals, rightly (I21)

The files are the camt.053 fixtures of the parsers genkgo/camt and viafintech/camt_parser. A separate script added up each. In the standard, the closing booked balance is the opening one plus the booked entries.

| Files | They state | Their entries make |
|---|---|---|
| `v2.minimal`, `v2.minimal.ultimate`, `v2.with-party-ids`, `v3` | 18.15 to a debit of 27.00 | A credit of 27.00 |
| `v2.five.decimals` | 18.150 to 27.050 | 27.000 |
| `v2.all-balance-types` | 1.01 or 2.02 to 4.04 | 9.86 or 10.87 |
| `with_debit` | −33.06 to 23.06 | −43.06 |
| `with_instdamt` | 100 to 4,500 | 4,600 |
| `with_batch`, `with_datetime` | 35 entries, and 14 | 3, and 1 |

None has further pages. So no refusal is false, and nothing was changed.
Balances are not checked where entries have two currencies, as in `valid_example_v8`, or where a page is missing from the input.

# Currencies that were added, or were none

F8 and K18 were found by a tester of input files, R3 and R4 by a tester of what nodes serve, and O12 by a tester of the runbook.
A tester of clients found the heading, and a later tester of the runbook the third bank.

| Showed as | Cause | Fix |
|---|---|---|
| F8: `70000 JPY` beside a column that says EUR, one CNH in a column of codes, and € and £ in the wrong encoding were all added | The column won in silence; one odd value cleared it; any text was a currency | They must agree; `CurrencyWatch` weighs the whole column; see R3 |
| `Amount (€)` and `Amount (¥)` were added | A heading's sign was punctuation | It names the file's currency |
| R3: an IBAN in a `ccy` column became the currency, and reached the hub in a refusal | Any text was a currency | Only names from a fixed list are. Stored text is dropped by this release's first entry. |
| R4: `$` at one bank and `¥` at another were added | Signs were not told to other banks | They are, now that they hold no text from rows |
| K18: two banks were first sent different currencies, and no round ran again | Each took its own at once | A bank with none asks the hub (`CurrencyUmpire`), and answers 503 until it knows |
| O12: the trouble outlived its remedy | A former leader kept what it had heard | Only a leader keeps it |
| An emptied bank took the wrong currency again from a third | The remedy named one bank | It names every bank that keeps the wrong one |

Refusing a bare `$` was considered. It says more than a row with no currency, which is accepted, so it stays a currency of its own that equals no code.

`SameRulesTest`, `AsMeantTest`, `FormerDataTest`, `CurrencyUmpireTest` and `TwoCurrenciesTest` show these.

## The wrong column

A tester of clients found that any name ending in `currency` was taken, and ended the watch on other columns. One dollar payment's `original_currency`
became the cluster's, `fee_currency` hid a column with three currencies, and numbers under `currency_cd` were not seen.

In `CurrencyColumns` only a plain name settles it. Any other is a guess that the other columns must not contradict, and a column that belongs to
another amount counts only where the two amounts are equal. Ignoring such columns outright was dropped: fees in several currencies suggest amounts
in several, so that is refused. `SameRulesTest` and `AsMeantTest` show it. Numbers under a name that says nothing are still not taken for currencies.

A later tester of clients found more, which the same tests show:

| Showed as | Cause | Fix |
|---|---|---|
| `AmountUSD`, `amount_try` and a column of `RUB` were added to euros | Headings were not split into words, and codes that are also words counted only under a known name | A heading may have nearly any. Five rows of `PHP`, `RON`, `RUB` or `TRY`, and nothing else, name it. At first any such code did, and a tester of loads had `scheme=CUP` taken for pesos. |
| One row with `0.05` in both amounts made USD the cluster's currency | Each equal row counted | A currency counts if most of its rows are equal |
| `is_foreign_currency` and `amount_in_base_currency` were refused | Their names end in "currency" | They go by their values. My first rule also caught `pay_in_currency`. |
| `amount_in_original_currency` beside `original_currency` was then refused, as a tester of loads found | That rule dropped the name, so the currency had no amount | The name stands for `original_amount` |

## Cost

A cluster's first batch that names a currency needs the hub, and waits for it for up to 5 s at a time. Each bank sends the hub a few dozen bytes every 3 s.
The hub learns the currency.

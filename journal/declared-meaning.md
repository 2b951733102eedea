# A source declares what its rows mean

## The problem

Release 0.4 inferred meaning from values: which column was a reference or a date, and whether a minus was a reversal (unless five rows and a quarter
had no payment). Small ordinary files got a wrong graph with exit code 0. Four payments with a minus were saved as reversals. Declined payments and
a change stream's deletes added weight. Another bank's IBANs became the loader's accounts, and a dataframe's part files became banks. Each threshold had an input just below it.

## The design

A `Profile` declares, and `Layout` and `Meaning` apply it to files and batches alike. Only Crosscut's own names, and words that can mean nothing else, need no
declaration. One row is enough to refuse a file, and each refusal names the option or field that settles it. Tests follow that advice twice, since jobs run again.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Unknown columns | Ignored, unless their name or marks suggest an id, a status or credits | Refusing them all: 0.4 promised to ignore them, and every export has some |
| `REVERSED`, `RETURNED` | Refused until declared | No payment: some systems say it of the original, and others of the row that takes it back |
| Something to reverse | Any payment of that pair in the file, or a positive sum at the bank | The pair's sum in the file: weights are defined for reversals that exceed their payments |
| A minus | `reversal`, `out` or `debit` | Only the first two: the owner of a signed statement would choose `out`, and save receipts as payments |
| Both legs in one file | One pair refuses it, and `--skip legs` drops just those credits | 0.4's 1%, and its `--skip credits`, which also drops true receipts |
| A draft | Questions, and no profile is taken while one is open | Likely answers, which would be guesses that nobody reads |
| One id twice in a file | Folded to one row first, by the bank's own rule (`Succession`) | Sending all: batches would have to go in order, a dry run would miss conflicts between them, and a change feed would conflict with itself when loaded again |
| Finding equal rows | Digests in 256 piles on disk, and a note for each line | Sorting the rows themselves: it loses the file's order, and writes the text once more |

The rejected options were judged by these cases, and not built. `central`, `verify` and `inspect` read through the same `Settlement` as `ingest`, and a seeded test holds its outcome against a bank that is posted the same rows.

Two counts remain, and can only raise a question: a file of ten rows with one bank at an end of each asks whose it is, and a column with no telling name stops being watched for credits at its second value that is no mark.

## Cost

One file of 9,980,024 plain rows for two banks of one voter, with everything on six cores of a machine whose load was 130 to 230. The three runs of each release were alternated. Wall times mean little there, and voters' times include their warm-up.

| | 0.4 | Now |
|---|--:|--:|
| First load, seconds | 47.5, 27.4, 29.4 | 61.9, 34.5, 46.7 |
| The client's CPU seconds | 17.0 to 18.3 | 19.9 to 20.7 |
| The voters' CPU seconds | 92 to 125 | 143 to 156 |
| The same file again, seconds | 8.6 to 10.5 | 32.5 to 48.7 |

We expected a plain load to cost what it did, and were wrong. In a voter's profile, looking rows up in the table of names is about a quarter of applying them, and naming and storing them come on top. A repeat is slower because every row
gets a dry run, where 0.4 knew the file by its path and digest. `run` could send its rows by offsets, which need no names; that is not built.

The same rows with ids and dates loaded with a client heap of 256 MB, in 69 s. Hundreds of millions of rows were not tried; by arithmetic, 500 million with ids need about 600 MB.

## What went wrong

- A mirror follows its transfer under `--as-new`. The model test of nightly exports found that a load whose payer came into doubt only on a later run gave the payee's bank its mirrors twice. A load's note now records its first choice.
- The first advice for ids that are used again was a new scope with `--as-new`. That would have doubled an overlapping export, so it names only the scope.
- Parquet FLOAT amounts are refused as a column. Below 131,072 a float does keep cents, but nothing says that an amount had only two decimals.

## What no program can tell

A month of standing orders that is the last month's and one more looks like an undated export that has grown, and only the one row is added. The reply says how many were already saved. A date or an id settles it.

## Five more guesses

Each gave a wrong graph with exit code 0, and is now a refusal that names its declaration.

| Input | Rule | What was weighed |
|---|---|---|
| `0000000000` for "no other account" | A placeholder, unless the file has an account of the same width below 1,000 | Refusing all zeros was the first plan. But test graphs, and recorded clients, number their accounts from `00000000`. A batch is too small to show its numbering, so there zeros are left out only if the source skips placeholders. |
| `send` and `receive` | More words for directions | Any list of words has an end. |
| `pending` under the heading `Info` | A column of at most 16 values that has a word for unpaid and one for paid, or only the former under a heading that is no text's | Headings such as `kyc_check` are passed over, or sound feeds would be refused. |
| A cooperative bank's BIC | Exact, unless `*` is declared | A list of such groups was never going to be whole. It now only lets a declared bank code outweigh a group's head. |
| A return to a virtual IBAN | Needs its payment, unless the parties' banks tell | One whose parties kept their roles was read rightly before, by luck, and is refused too. |

The rule for statuses first took any value's last word, and so refused a small batch with the memos `Rent paid` and `Order cancelled`. A value of several words must now name a payment, as `Umsatz vorgemerkt` does.
And `consume` kept its verdict on a booked record for the declined ones after it, since words for unpaid were not among the clues by which it remembers verdicts.

## Banks in doubt

These rows are refused, also under `--outsiders`:

| The row has | Declare |
|---|---|
| A name that only resembles a member's, such as `SOUTH` | `--bank-names SOUTH=south`, or `SOUTH=outsider` |
| A BIC that shares a member's first eight characters, as its branches do, but cooperative banks too | `--bank-names RLNWATWWGTD=outsider` or `=north`. `'RLNWATWW*=north'` covers all that are not declared. |
| A name that is declared as a bank that never was a member | The member, or `outsider` |
| An empty cell, `NULL` or the like, and no valid IBAN | `--bank-names NULL=north` or `NULL=outsider`, or `--skip incomplete` |
| No column for its bank, and an IBAN of another bank code than the file's own accounts | `--iban-banks`, or `--columns to_bank=` if all are its own |
| Under `--iban-banks`, no column and a masked or mistyped IBAN, or a plain number unlike its own accounts | `--bank-names =north` or `=outsider` |

## Details that the manual leaves out

- **Which bank is which.** A declared bank code outweighs an undeclared branch's BIC, and one that a whole group uses.
- **Placeholders.** An account of six or more zeros is refused as a placeholder, unless the file also has one of its width below 1,000.

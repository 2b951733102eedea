# Defaults that changed a file's meaning

F5 and F12 were found by a tester of input files, A4 and A5 by a tester of what nodes serve.

| Showed as | Cause | Fix |
|---|---|---|
| F5: a receipt with an empty `from_bank` counted twice | An empty cell was taken for an absent column | It is an incomplete row. `--bank-names =BANK` says that it means the file's own. |
| F12: `inspect` and `run` read `north.csv` as a file for all banks | Only the path for known members looked at the name | Once the members are found, all commands take that path |
| A5: `--decimal comma` multiplied Parquet amounts by 1,000 | Numbers were printed and then read as the user's text | The option does not reach typed numbers |
| A4: `101` and `101.0000000000` were two accounts | Only one or two zeros marked a damaged id | Any number does, and a decimal column of ids is refused |
| `1.500` in a TSV was 1.5 | Only semicolons suggested decimal commas | Any separator but the comma does |
| A currency inside a Parquet struct was ignored | Nested columns were not read | Their single values are columns |
| `north` and `NORTH` were two banks for `inspect` and `run` (a sweep of re-saved files) | Any name that a file has is a member | Names that differ only so are refused |
| `12,50 kr` and `$(1,234.50)` were no numbers (a tester of clients) | The grammar had its own list of signs, and brackets only outside them | It asks `Currencies`, and brackets may be inside |
| A batch on one line that ends got 200 and saved nothing (the same tester; `BatchParserTest`) | The guard asked for a missing line end | It asks whether any row follows |

Reading `101.0000000000` as `101` was dropped: a bank that has loaded such a file holds the long form, and its accounts would have split in silence.

`AsMeantTest` and `ParquetTableTest` show them.

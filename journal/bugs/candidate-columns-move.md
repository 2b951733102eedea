# The columns of `candidates.csv` moved (D3)

**Found by** a tester of heavy ordinary use. The header was made from the fields of the night's rows, and JSON leaves out a field without a value. So it had 7, 19 or
20 columns, in two orders.

**Fix.** Both tables have a fixed list. **Cost.** A clustering stored by 0.2 or earlier exports seven empty columns.

**Test.** `ReleasedDataTest`, whose old candidates lack those fields.

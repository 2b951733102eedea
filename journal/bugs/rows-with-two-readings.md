# Rows with two readings

F10, F11, F6, F9 and F16, found by a tester of input files, and the lead on `curl -d`.

| Showed as | Cause |
|---|---|
| F10: with amounts such as `CHF 5.00`, stray quotes swallowed rows, and rows above the header passed for titles | The guards had their own, smaller pattern for an amount |
| F11: a file that was cut in its last amount saved 1250000.00 as 12 | Any short row passed |
| F6: `Invoices 1001, 1002` before the amount saved 1002 | An empty surplus field was questioned only for a split in the amount |
| F9: under `--skip outsiders` a second header was skipped, and balances were saved as amounts | A header was looked for only in rows of another width |
| F16: joined files with byte-order marks were refused | A repeated header had to be equal to the letter |
| `curl -d` on a file with a further column got 200 and saved nothing | Without line ends, the rows are further columns of an empty batch |
| A block of NULs in a last column hid the rows that it had overwritten (a tester of clients) | NULs are padding. A sector of them is now refused. |

## Fix

`WrittenAmount` is the one grammar of amounts, for the reader and the guards. `RowShape`, which files and batches share, takes a
row of another length than the header only if no other way of joining or placing its fields is a transfer too. A short last row
with no line end is refused, and in a file so is a last amount that lacks the decimals of all 30 or more others. Any row that is no transfer is
tested for being a header, and a row is skipped as an outsider's only if its amount is one.

Refusing every row of another length would have been simpler, but a separator at the end of every row is an ordinary export. For the same
reason a surplus that all rows share passes when most of their amounts have cents.

`SameRulesTest` and `AsMeantTest` show these; the latter cuts a file at every byte of its last row, and puts unquoted separators in every column.

## Cost

A plain file without a last line end is read by the slower reader. A file with further columns is checked for a second reading on every row:
`inspect` of 2 million such rows, on three cores of a busy machine, took 3.4 and 4.2 s (columns after and before the amount) against 2.3 and 2.7.
A cut in a last column of amounts whose decimals vary still cannot be seen.

# ISO 20022, folders of parts, and pipes

Banks have their transfers as pacs.008, camt.053 and tables of Spark or Hive, and 0.4 refused them all. Each is now one more `Table`, so ids, currencies, profiles and
the comparison with saved rows stay written once. One million transfers were loaded from camt.053, and then found already saved from CSV, a pipe, gzip Parquet, partitioned Parquet and pacs.008.
The messages in all trials were generated here, and the parts were written by DuckDB or by the tests. No bank's own files were at hand, and Spark was not run.

## Statements

- A payment within the bank is on two statements, often under two references. Pairing the legs needs both in one input. So only the debit counts, and the credits are reported as left out.
- For the same reason a statement goes only to the bank that wrote it. At first a folder took its first file's bank, and would have saved another bank's receipts as that one's payments. Now each entry is checked.
- A pending entry is left out and not recorded, since its amount and day may change before it is booked.
- `EndToEndId` is no id: customers choose it, and a standing order repeats it.
- A batch's payments may share one reference, and two wages may be equal, so repeats within an entry are numbered.

## Parts

A folder is one table, and not many files, because rows with no ids are compared a whole day at a time. Tables with a log of their own keep replaced files, so they are refused.
So are partitions by an unknown column whose values are members: each might be all that one bank sees.

## Speed

The worst gap was a folder of 100,000 messages of one payment each. A profile put 70% of its samples in making each file's `Layout`. Making that once took `inspect` only from 27 to 22 CPU s:
the profile did not see the system's time or the compiler's. In a large message about half of the samples are in the XML parser.

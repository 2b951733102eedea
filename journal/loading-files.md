# Loading files

A bank's log is for ever, and a wrong row can only be offset, never removed. So `ingest` must not save half
of a bad file, must not save a file twice, and must not guess.

## What makes two loads the same

| Key made from | The same file again | Saved again as gzip or with CRLF | Two files that share a batch |
|---|---|---|---|
| Each batch's own content | safe | safe | **loses** the second, and any repeat within a file |
| The file's bytes | safe | **doubles** | safe |
| All transfers for that bank, as plain CSV | safe | safe | **loses** a bank's rows if only those repeat |
| All of the file's transfers and other fields | safe | safe | safe |

I built the third first, and saw its fault only while writing the manual: two months of standing orders
differ just in a date column, and two nights' files for all banks can hold the same single row for a small
bank. Either was answered "already saved". The last was chosen. Its price is that no key is known until the whole file has been read, which checking
requires anyway. A file that has grown is a new load, and the manual says so. The batches' text is now a
format, so a test pins one key, computed separately in Python.

One trap turned up while writing `ingest DIR north.csv`. As a file for all banks, its mirrors would go to
their payers as owned rows, and double once those banks sent their own. A file named after a member is
therefore that member's own, and the command says so.

## Reading once

The first version (`4ce5559`) parsed each file twice, to check and then to send, and compared batch digests
in case the file changed in between. The second keeps the checked batches in an unlinked temporary file.
The third also moves batching and hashing to a second thread. For 10 million rows into one bank with three
voters, two or more runs each, on a shared machine at load 45 to 90:

| | Client CPU-s | Checking | Sending |
|---|---|---|---|
| Parse twice | 24, 24 | 6.2, 7.9 s | 8.0, 9.6 s |
| Spool | 14 to 19 | 5.1 to 8.6 s | 4.3 to 11.7 s |
| **Spool and a second thread** | 16, 17 | 4.0, 5.1 s | 6.0, 6.9 s |

Only the CPU column is steady enough to trust. The spool is also less code, and costs disk the size of the
plain rows. Sending is bound by the bank's apply thread, which was 90% busy: 16 batches in flight were no
faster than 6 (9.0 and 7.4 s, against 6.1 twice). So a bank takes about 1.6 million rows a second here, and
the whole command, with its checking, about 0.9 million.

## Where a bulk load's time goes

The target is a million transfers a second, checking included, and 0.9 million missed it. I guessed that
checking was the largest cost. It is under a third, and the miss was mostly the machine's load. These are
all the runs of 15 million rows among a million accounts, into one bank with three voters, on 32 shared cores:

| | Commit | Load | Seconds | Million a second |
|---|---|---|---|---|
| `bench bulk --accounts 1000000 --seed 1` | `97b3593` | 7 | 13.7 | 1.10 |
| The same, with the nodes profiled | `97b3593` | 14 | 14.2 | 1.05 |
| `ingest`, from the shell | `f3838ff` | 18 | 12.4 (8.0 sending) | 1.21 |
| The same | `f3838ff` | 21 to 23 | 15.4 (9.7 sending) | 0.97 |

Checking takes about 4 s, split evenly between its two threads (261 and 234 samples). I tried two changes,
four runs each in turn, at load 17 to 22. Both gave the same keys.

| | Checking, s | Median | Median CPU-s |
|---|---|---|---|
| **Unchanged** | 3.9, 4.4, 4.2, 3.6 | 4.05 | 9.0 |
| Reuse a field's string from the row above, and trim only padded fields | 3.9, 4.5, 3.8, 3.6 | 3.83 | 8.4 |
| That, and a third thread to hash and spool | 4.1, 5.1, 3.8, 3.7 | 3.97 | 8.8 |

The best gain is 0.2 s of 13, well inside the spread, so neither was committed. An earlier series, at load
25 to 94, ranged from 4.3 to 7.1 s and showed nothing.

Sending is the larger cost. In a profile of its first six seconds, two thirds or more of the leader's apply
thread's samples were in the account dictionary, mostly at the loads that miss the cache. `internAll` already
overlaps those misses. Three changes followed (`2e9fa22`), each measured on a shared machine:

| Change | Before | After |
|---|--:|--:|
| Known accounts are looked up on several threads, and the apply thread numbers only the new. Its CPU seconds | 4.8 | 1.9 |
| A bank scans a batch's bytes in place, with the CSV library as the test's oracle. Request threads' CPU seconds | 6.7 | 4.7 |
| A file with just the five plain columns is checked without making strings. Seconds until sending, start-up included | 4.8 | 2.9 |

The first moves work and saves none, and the dictionary is no larger. A live batch is too small to leave the apply thread.
The third is a second path, which we had hoped to avoid. But a hand-written CSV writer with reused strings took 4.2 and 4.8 s
against 4.0 and 4.1, and doing all on one thread 5.1 and 6.1. The short cut gives up at any doubt, and a test holds its keys to
the full reading's. A file with other columns or quotes does not gain from it.

`bench bulk --accounts 1000000`, alternately on a machine that ran nothing else, in millions a second. In brackets are the
CPU seconds for which its cores waited for the host.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| `68dc676` | 0.50 (77) | 0.74 (49) | 0.88 (1) |
| `74b0820` | 1.29 (81) | 1.51 (24) | 1.62 (8) |

The command itself reached 2.1 million once, on the shared machine, into nodes that had been up for 8 s. Loading the stand-in costs nine
banks 108 to 112 CPU-seconds once they have rehearsed, a sixth of it compiling. The rest of that profile is flat.

## Ambiguous amounts

`1,234` is always refused without `--decimal`, even when other rows show the mark, because a wrong guess is
a factor of 1,000. `1.234` cannot be treated alike: it is the plain form, and real Ethereum amounts look
like that. It is refused only when the file gives a reason for doubt, namely decimal commas elsewhere, or
semicolons and no amount that shows the mark.

A bank's own export may leave out its own bank. Assuming that for any missing column was my first plan, but
a published Czech export has no payer's bank and calls the payee's `bank_to`: every transfer would have
become internal, silently. A bank column may now be absent only if no unused column looks like one.

Of 64 rewritten forms of one sample, 38 read the same, 13 were refused with their cause, and 12 changed
values on purpose. The last was an id in decomposed Unicode, which stays a different id because banks
compare bytes. One of the 12 showed that NUL padding stayed in ids; it is now dropped.

## Details that the manual leaves out

- **A feed beside a load.** If a feed saves one of a file's ids with other content during its load, `ingest` saves all other rows, names that one and fails.
- **A file whose rows were corrected since** is refused. But if a bank lacks some of it, that is added and the corrections stay.
- **Rows with no ids.** A load that is run again keeps its first choice about equal rows.
- **Files that cannot be checked.** Rows that may be among some loaded in another way need `--changeover`, `--disjoint-from` or `--as-new`. Rows need `--as-new` or `--resume` if they are from before the horizon, or are undated and the bank has forgotten any id. So do rows that equal saved ones, if their `--load-id` was used for another file, or they are dated and another load had one.
- **A folder of parts.** Parts that Databricks has not committed are passed over. A copy of a part, such as `._COPYING_`, is refused.
- **Damaged files.** A damaged or truncated file is refused wherever that shows. It does not show in plain text that ends at a line's end, or in a value like all those above it, or in a CSV part with no bytes, unless Hadoop's `.crc` file is beside the part.
  In Parquet without page checksums, which the load points out, a flipped bit shows only if a column no longer has the range that the footer gives. End the last line, or a last value that is shorter than the others is refused.
- **ISO 20022.** A payment may be returned in parts, or reversed and booked again. For this a bank keeps up to five [ids](../docs/ingest.md#rows-that-cannot-be-checked) for a transaction.
  An account that is headed by a domestic number goes by the IBAN that the input's entries give it, if that holds the number. Any other IBAN may be virtual, so the account keeps its number, with a note.
- **Refused statements.** A message whose content contradicts a count, sum or balance must be fetched again, though under `--skip incomplete` an entry's transactions need not make its amount. A return that does not show which party is the other, or a reversal that may be of a return, must be loaded in one folder with the statement of the entry that it undoes. A second booking of a reference with no undoing between, or entries with no references that partly equal another statement's, need `--resume` if they are the same, or `--as-new`.

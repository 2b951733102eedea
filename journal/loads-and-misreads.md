# Loads that count twice, and rows that are misread

Seventeen kinds of small, ordinary file each gave a wrong graph with exit code 0. The log is for ever, so each wrong row
could only be offset. [Loading files](loading-files.md) chose keys made from a file's text; this entry is about what
those could not do.

## Knowing a load

A key changed with the file's spelling, said nothing about a file that had grown, and was forgotten after nine days.

| Option | Old file | Re-saved | Grown | Cost at a voter |
|---|---|---|---|---|
| Keep batch keys as long as the window | yes | no | no | 30 bytes a megabyte of file |
| Make keys from canonical rows, and keep them | yes | yes, unless sorted | whole batches only | The same, and every key changes, so a load under way doubles |
| A digest of every row | yes | yes | yes | 8 bytes a row, 4.6 GB a day at one full-size bank; and two identical rows are two transfers |
| **One record a file, with its saved row ranges** | yes | yes | yes | About 1 kB a file |

Only the last was built; the others fail on arithmetic. The bank enforces one thing, that no row of a load is saved
twice, and keeps a note that it does not read. The client compares notes. Its digests are sums over rows, so sorting
changes nothing and a file's last rows are a difference. A file is read a second time only if its first or last row is an earlier
load's.

Batches and keys are exactly what they were, and the load's place travels in a header. So a load that release 0.2 began
resumes by its keys, and the bank learns its ranges from the replays. Tried with the real release: stopped after 186,971
of 6,000,000 rows with spaced IBANs, upgraded, and run again. It ended with the file's exact rows, and a round had
1,199,454 accounts, as counted in Python. One case cannot resume: Parquet ids stored as unmarked bytes, which 0.2 read
as hexadecimal. Those rows are under wrong ids anyway.

**Other columns.** Two months of standing orders differ only in their dates, and so does a file whose dates a
spreadsheet has rewritten. Ignoring other columns loses the first; hashing them doubles the second. The note has both
their values and their form, with all digits alike. New values in the same form are another night. A new form is a
question for the user. Swapping day and month in the same form still passes as another night.

**Overlaps.** Exports of "the last seven days" are neither a prefix nor a suffix of each other. The 16 least digests of
each file's whole rows find them with no second reading, if rows have dates. Two shared samples refuse the file. The
client cannot tell which rows are shared, so it cannot add the rest. [Landmarks](#what-still-counted-twice) have since replaced the samples.

**A wrong guess.** I recorded a load only at banks that it sent rows to. A test that grew a file twice then failed: a bank
with no new rows on the second day could not place the third day's file. Now it gets an empty batch.

**Whose file.** Refusing every single file in which one bank is at an end of each row would refuse most three-line
examples. Refusing at the second bank's file is too late, since the first has already sent its mirrors to their payers. So
the first is refused if its name says so, or if it has ten rows or more. Smaller ones are [caught at the second file](#what-still-counted-twice).

## One set of rules

The command line reads strings, and a bank reads byte ranges for speed, so they keep two scanners. What they judge is
now one package behind a `Row`, and one test gives both the same texts.

A list of names for the currency column is never complete, so a column is known by holding only ISO codes. A one-row batch
with the memo "ALL" or "TOP" would then fix the cluster's currency as lek for good, so codes that are words count only
beside one that is not. Debit and credit need both marks, or a telling name: a column of "C" may mean "completed".

The first currency named is logged, and banks pass its code in their pings. A setting at `up` would have no race, but
would protect only those who set it. Asking at the round would be too late, since rows cannot be removed. What remains
is the time of one ping, and a clash is then reported as a trouble.

## IBANs

Canonical spelling for new rows would split every account already stored with spaces.

| Option | Why not |
|---|---|
| Rewrite the dictionary and merge pairs | Must happen at one log position on all voters, across held cuts and all segments |
| Leave banks with such ids in the old mode | A bank without them then spells the same payee differently |
| **Derive aliases from the old records** | Chosen. Nothing stored changes, and old entries replay as they did |

Spellings that one bank had already stored apart stay apart. Check digits alone are no test of an IBAN: one in 97 of the
16-digit hashes that begin `be` and two digits would pass, and be exported in capitals. The country's pattern is checked too.

For 6 million rows into a bank of one voter, second load of two, on 32 shared cores at load 30 to 57. Only the CPU
columns are steady:

| Ids | Client CPU-s, 0.2 and now | Bank CPU-s | Sending |
|---|---|---|---|
| Ten digits | 16.3, 15.8 | 14.9, 15.0 | 3.8, 6.2 s |
| IBANs | 17.9, 14.6 | 16.4, 13.8 | 5.6, 4.9 s |
| IBANs with spaces, checked by the library (`df333a4`) | 23.4, 48.2 | 20.4, 36.9 | 6.2, 6.5 s |
| IBANs with spaces, checked on bytes | 19.0, 16.5 | 15.4, 20.1 | 4.7, 3.8 s |

I expected the library's check to be cheap enough. It is now only the source of the countries' patterns, and the oracle of
a test. The last row also lets ids with inner spaces take the short cut for plain files; the two were not measured apart.

## Formulas

An apostrophe before `= + - @` is the usual guard. It is not enough where a spreadsheet splits at semicolons, so it also goes
after those, tabs and line breaks. It can be undone, which Parquet and `verify` need. `*.spreadsheet.csv` at first kept
`="007"`: a formula in form, but one constant.

## What still counted twice

Four cases were left by the above, and each has since been narrowed.

**Small exports.** The second file is not too late after all: nothing has doubled until it is sent. A note now has,
for each bank that may have exported the file, the sum of its rows with each peer. Two files are refused if such a sum
is equal, they may be different banks', and one was only guessed to be for all banks. Days written in the same form
tell two nights apart. Lowering the ten rows would have refused small files that are for all banks. Two undated
exports with exactly the same transfers, and references of the same form, still pass as two nights.

**Overlaps.** Comparing two samples of 16 missed overlaps below a third, and all undated ones.

| Option | Finds | Cost |
|---|---|---|
| A digest of every row at the bank | All | 8 bytes a row, for ever |
| Any run of equal rows | All but short ones | Refuses undated standing orders every month |
| **48 landmarks a load, against every row of the new file** | Three rows at either end; about 7% inside | 384 bytes a load, and 8 bytes a row of temporary file |

Undated rows must also line up: every landmark that would fall inside the new file must be there. So orders that recur
among new rows pass. A short excerpt from the inside of a load could not be known from anything that a bank then kept; [it now can](excerpts.md).

**Keys of release 0.2** were dropped a week after the upgrade. They never grow, so they now stay until their transfers are
erased. After the week they answer only batches that are part of a load, so a feed may still reuse a key. Keys that
0.2 had itself forgotten are gone, and those loads are [known only by their sums](excerpts.md#loads-of-release-02).

**Hexadecimal ids.** If a bank has such keys and a Parquet file has unmarked ids, the client reads it again as 0.2 did
and asks for its first keys. Tried with the real release: loaded, upgraded, and refused. Resuming under the old ids
was rejected, as it would add accounts that no later file can name.

**Two currencies** now refuse a round as well, by the path that a restored bank uses. **The spreadsheet literal** is
gone: a scanner, or a spreadsheet that warns of formulas, cannot tell `="007"` from a harmful one. Each id there has an apostrophe, which
stays visible. A workbook with text cells would show ids exactly, but would replace a documented file and ends at a million rows. No spreadsheet program was run on these files.

## Details that the manual leaves out

- **The summary of a load** adds up, in rows and in money:

  ```text
  north.csv: its rows are 12 worth 1080: 10 worth 1000 taken, and 2 worth 80 skipped.
  The rows taken are 10 worth 1000: 5 worth 600 new, 3 worth 250 saved before, 2 worth 150 mirrors.
  ```

  A correction counts with its own amount, and an unclear skipped amount as 0. Rows that `their bank only counted` were in a batch whose money cannot be split.

# Row keys

## The problem

Release 0.6 read a change stream with [the rules for ids](counting-by-name.md). A payment's name (its id, sign and payer's bank) stood in for its row's key, and arrival for its order.
Neither is that. A table may have a pending and a booked row with one id, and an update may change the sign. Each miscount got a guess of its own, with 19 kinds of alias in the end, and fifteen known issues were left. In several, a payment vanished with exit 0.

Versions alone did not help. With one id, on 0.6:

| Changes | Outcome |
|---|---|
| A booked row, then a pending twin with a version | The payment vanished. Without versions it stayed. |
| `__lsn` 30, then 20, in two batches | The older stood. |
| Two updates with one version | Arrival decided. |

## What was chosen

[One rule](../docs/changes.md): a declared key, a sequence, and the row or a tombstone. The state is then a maximum, so no order, repeat, kill or restore matters, and one shuffling test covers every path.
`ByRowKey` decides a batch, and `Latest` reduces a file in the same way, so that it is refused before anything is saved.

| Question | Chosen | Not chosen |
|---|---|---|
| Whose are keys? | A source's | The bank's. Two tables' serial keys would meet. |
| Where is the payment kept? | Under its key. Its id gets a *claim*, a copy that is in no sum. | Under its id, with a pointer from the key. Twins would need counts, and every change two look-ups in turn. With no claim, a snapshot that came after the stream would double it. |
| Which column, if there are several? | The log's position | The row's `version`, as in 0.6. A delete does not raise that, so it would yield to its own row. |
| Kafka's tombstone, which has no sequence | Deletes what its partition's record before it left | Its offset as the sequence: a file's changes would be in no order with it. The saved sequence: a connector that starts again would delete a later insert. |
| A file for all banks | Every bank hears every key | Asking each bank where a row was. That depends on the order of loads. |
| A site at level 3 | 503, also for a stream with no key, since none can be declared yet | Keeping 0.6's readers for the upgrade, which was the code to be rid of. A 400 would have feeds give batches up. |
| A delete in a row's flag, with no key | A plain row that is no payment, so it needs a version or `Correct` | A change, which would refuse every export with an `is_deleted` column |

SQL Server's `__$start_lsn` and `__$seqval` have 160 bits together. The second is used alone: it is the operation's own place in the log, and locks keep one row's in order.

## Rows from before

No data is converted. A change looks its id up as a plain name, and adopts what it finds. If the key is the id, that holds under either sign. Otherwise only an equal row is surely the same, and the rest is refused.
A plain row has no position, so a change counts as newer unless versions say otherwise. Refusing there would stop every feed at its upgrade. Only an insert of an id that was changed since is refused.

A wrong guess: the search for a key-only delete's mirror was first skipped at a bank with no plain rows on record. But mirrors are not on that record, so a bank that had only mirrors kept them.

Seed 72 of `ShuffledChangesTest` found another: two changes from files, between a topic's delete and its tombstone, made that a dead letter. A row now waits for exactly one such tombstone.

## Figures

One ledger in process took 2 million rows in batches of 10,000. These are the CPU seconds of the second million, three runs each in turn, on a busy machine.

| 0.6, plain ids | Now, plain ids | Now, as inserts keyed by the id |
|---|---|---|
| 2.38, 2.60, 2.69 | 2.59, 2.44, 2.58 | 5.74, 5.12, 5.22 |

So plain rows cost what they did, and a change twice that. It takes three digests and two names.

## Old entries

The log holds batches, not verdicts, so `Siblings`, `AwaitedUpdates`, most of `Renames` and their branches must stay for replay. No reader can make such entries now, so their tests went.
First, 0.6's own tests were run on the released jars with each ledger's steps recorded. `RecordedLogsTest` replays those 288 logs, and compares every reply, sum and saved value with what that release gave.

The readers lost about 2,500 lines, and the rule added about as many. The estimate had been 400: it left out adoption, claims, Debezium's envelope and tombstones.

One rule for plain files went with them by mistake, since all its tests used operations: a correction to 0 beside a refund with its id. Such a file then lost its payment with exit 0. `Zeros` is back, and is tested on plain rows.

## What stays

- A false declaration still miscounts: a key that two rows share, or a sequence that a delete does not raise. A file says when deletes tie with rows. A batch only counts them as skipped, since an overwrite has the same bytes.
- An update of the key itself needs a delete of the old one, as Debezium sends. Old images are ignored.
- Old changes that come again under a new key of their batch, and have no `version`, set a row of 0.6 back until the later ones follow.
- A receipt that was saved without a key stays if its first change names another payer's bank. Ids are each bank's own, so another bank's mirror with that id may be another payment.
- A tombstone's lone key is judged by the record before it. The first record after a start of `consume` has none, and is taken to name its row.

## What a test on real processes found

| Fault | Cause | Now |
|---|---|---|
| A tombstone deleted another payment | The topic was keyed by the serial `id`, the `row_key` was a numeric `transaction_id`, and a lone value passed for that. | It is a dead letter. |
| A payment stayed though it had failed | Oracle's SCN was taken for a sequence, but a row's changes may share one. | Offsets order them. |
| With a key that is not the id, a plain row stayed when its payer moved to another bank | Only a key that is the id looked for it among the bank's own. | Both look, and ask. |
| With such a key, a plain mirror could be neither updated nor deleted | The change was in doubt, and a mirror in doubt is left out. | It replaces the mirror. If they were twins, one is missing either way. |

## A tombstone's key

A topic may be keyed by a serial number while the row key is a numeric transaction id, and a tombstone then deleted another payment. The first guard went by the record before it, which `consume` forgot at each stop.
A lone key now counts only once a record has shown that it is the row's, for which up to 1,024 earlier ones are read again.

**Not tried.** A Postgres transaction that is open during Debezium's snapshot may have a lower position than the snapshot's rows, and its change would then be skipped.

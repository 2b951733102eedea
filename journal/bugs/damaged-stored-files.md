# Damaged stored files are mended, reported or done without (S6, S10, R10, R8, S8)

**Found by** a tester of saved data and a tester of serving; the last two points by reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| One rotten bit in a label file got every round refused (S6) | A file was trusted while its modification time stood, and a round's brief was kept for all its attempts | A reader that meets damage has the store hash the files again and fetch them. Whole files are hashed as they are read. The next attempt's brief leaves out a table that is lost. |
| Look-ups failed although the file had been copied again (R10); deleted files stayed mapped (R8) | Mappings lived until they were collected | `LabelTables` counts readers, and drops every mapping when the store loses a file |
| A lone voter served no label and said that all was well (S10) | A lost file counted as settled | The trouble `files`, until the file is back or a round replaces it |
| A full disk went on storing label files (S8) | Nothing asked for room | Writes and each piece of a copy keep 64 MiB free |
| A throw could end the thread of `ServedState` in silence, and an `Error` that of `Voter` | Each had a loop of its own | Both use `Loop`, which goes on and shows the trouble `bug` |
| One slow fetch held up every read of `Opened` | One lock | A lock for each key |

A tester of the core then flipped a bit in the ledger's own files, at one running voter of three. In a leader's segment it got every round refused, and in
a file of keys it gave every `ingest` a 500. Only the reads of a round's ranks reported damage, and the leader's brief, look-ups of keys and merges did not.
Now every read of those files goes through `Scratch.checked`, which has the voter load its disk again and copy what is bad, and gives the reader a 503.
That fix knew only failed checksums. A bad sector, or a file cut short, is an `InternalError` in a mapping and an `IOException` in a plain read: with a leader's
segment cut to nothing, every round was still refused. Both now count as damage, but a failure to open a file or to write one does not. Pages are read only at a restore or
when a checkpoint is lent, which already report it.

**Tests.** `DamageTest`, `DamagedFilesTest`, `FileStoreTest`, `LoopTest`, `OpenedTest`.

**Cost.** A download of labels first checks the table's checksums, so that it gets a 503 and does not break off. Rot in a file that
nobody reads is found only when it is read: nothing scrubs the disk.

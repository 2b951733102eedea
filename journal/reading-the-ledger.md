# From the ledger to sorted tiles

**The problem.** On a real voter of four cores, a full-size bank took 59 s and 166 CPU seconds from its cut to its sorted tiles. The aim was 36 s. `read` kept only 2.3 cores busy, and [we had not found why](cheaper-share.md).

The logs and profiles of [that run](thirty-two-machines.md#the-second-run) had the answer, and it was not the disk: `vmstat` showed almost no waiting for it. The machine was 80 to 85% busy. In each round the node spent 15 to 19 CPU seconds
on reading the ledger for its engine and 6 to 7 on the socket, on the same four cores. We put the idle rest down to readers that waited for those calls.

## The engine reads its voter's files

A rank asks once for the files of the cut. Only its own voter names them, so a worker on the same machine still calls. The engine then runs the same code as a voter, with the same checksums.
After an error, a bad checksum or a read of 10 s, it calls the voters for the rest of the round. Its own then meets the damage and has it mended, and another answers, as before.

It reads by system calls. A mapping would count as the engine's memory, and a fault reads 8 MB around a search's few kilobytes. We did not time one.

One real bank of about 80 million pairs, on four cores that it shared with a small bank and the hub. Its segments were dropped from the page cache before each round. The host's load was 90 to 180 on 32 cores.

| Three rounds after a start | Through the node | From the files, with the first changes below |
|---|---|---|
| The node's CPU until the tiles were sorted, s | 6.0, 2.7, 2.3 | 2.7, 0.6, 0.9 |
| The engine's CPU in `read`, s | 9.1, 5.2, 5.1 | 8.2, 4.6, 6.0 |
| `read`, s | 6.4, 3.2, 3.0 | 4.5, 1.9, 4.0 |

## The loops

Old and new ran at once on the same four cores, with a file in place of a voter. They gave the same tiles, checksums and roster, bit for bit. Figures are ns of CPU a pair, from profiles.
A method that had not changed differed by up to a fifth between the two.

| Change | Data | Before | After |
|---|---|--:|--:|
| A row's pairs inside its tile are dealt with no branch | Made up, a quarter of the full size | 36, with the look-up and all copies | 28 |
| Pairs between tiles are dealt in flat loops and longer batches | Random rows on full-size tiles | 24 | 20 |
| A tile's pages are dealt to cells as they are read, and unpacked by vectorized loops | Made up | 18 to 20 | 15 to 17, and 1.5 more in copies |
| Digits skip the bits in which a strip's near ends agree, and entries that are out of order are listed with no branch | The stand-in; the real bank | 20; 24 | 12; 22 |
| Repeated sums are found with no branch, in a table that is not cleared | Made up; the stand-in | 5; 8 | 3; 7 |
| Mirrors find their payees' places shard by shard | Made up | 2.2 | 0.9 |
| Amounts of one scale are converted together | Made up | 2.0 | 1.2 |
| **All stages together** | The stand-in; the real bank | **235; 219** | **206; 181** |

A fresh engine costs what it did, about 10 CPU seconds for a bank of the stand-in.

Some work left one core, and was not timed apart. Arrays by id are fetched side by side, and the kept blocks are read while the peers' keys are on their way, for which a bank had waited 1.3 to 1.9 s.
One array of 0.4 GB is used twice, and cutting the tiles sums their loads on all cores.

## On real voters

A later round at full size with live ingest, at 41087b25, in seconds and CPU seconds. Before is the nine banks of the earlier run, on other machines. It includes the gain of huge pages for spare memory.

| | `names` | `read` | `build` | `rows` | `tiles` | All |
|---|--:|--:|--:|--:|--:|--:|
| The fastest bank, before | 4/7 | 18/42 | 4/10 | 9/27 | 6/18 | 41/104 |
| The slowest | 4/8 | 28/59 | 6/16 | 17/43 | 10/29 | 65/155 |
| The fastest, after | 2.6/7 | 15.6/44 | 3.7/11 | 6.8/20 | 5.7/14 | 34/96 |
| The fourth | 2.5/6 | 17.9/48 | 5.4/14 | 9.3/26 | 6.8/16 | 42/110 |

The first two rows are rounded down, stage by stage. The other five banks took 49 to 117 s, in a run whose hosts took up to half of some machines' CPU. **So only one bank met the aim.**

`read` still left a fifth of the machine idle, so the calls were not the whole cause. All eight readers appended to one block of one file, whose lock is held while its 2 MiB are first touched.
Copying into blocks took 6% of these stages' CPU. Shards now take the eight files in turn. That gain was not measured.

## What failed

| Trial | Result |
|---|---|
| SipHash on 512 names side by side (b2109849) | Its rounds fell from 3.3 to 0.7, but filling and emptying the columns took most of that back, and a fresh engine spent half a second more. Removed. |
| Decoding ahead: one loop finds the fields, and vectorized ones make numbers of them | 10.3 for 11.3, for 150 more lines. A shorter chain of dependent loads gained 0.5. |
| `Long.compress` for the varints | Perhaps a quarter of the decoding, in one noisy run. Not kept, since older AMD processors are known to be very slow at it. |
| A bit set for marking payees | A scattered read cost 1.6 ns in 3 MB, 7 in 13 MB and 9 in 400 MB |
| Reading a batch's next line before storing to it | Nothing |
| Grouping accounts by bin where they lie, and collecting each bin from there | Under 1 ns, at a quarter of the full size |
| Smaller batches of pairs, smaller cells, a deal unrolled by hand | Nothing, or a loss |
| The compiler's usual speculation | 5% in a warm engine |

Only the first was committed.

**My wrong guess** was that the made-up bank would do. Its payees are too even. On the generator's data, moving the entries that two digits leave out of order cost 9 to 11 ns a pair, where the made-up bank showed 1.5.

## What is left

Two scattered reads a pair cost 20 to 35 ns, and decoding 13 to 16. Dealing straight from the ledger would save one of those reads and the file of rows. But the vertices are known only after the reading,
so each entry would have to be translated again. By arithmetic that leaves 4 to 7 ns, and it was not built.

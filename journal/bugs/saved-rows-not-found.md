# Saved rows were not found again, and new ones passed for corrections

**Found by** a tester of clients, in the [comparison of files](each-transfer-counts-once.md).

| How it showed | Cause | Fix |
|---|---|---|
| Of one pair's 100 equal orders a day, 90 counted twice once the advised `--as-new` was given | A saved row was tried with eight of the file's under its code, and eight of its day. Neither had the one with both. | `Group` also finds rows by all their marks together, and by each code on each day |
| The changelog's job, `--load-id NIGHT --resume`, doubled an export that had gained no row, a load with no id, and corrected amounts | The id overruled `--resume`, except beside another file with another id | Beside `--resume` an id orders nothing |
| Posted rows counted again from a file that wrote `03/05/2027`, or local time | Only the share of such pairs in a load raised doubt, and a feed may post any share | With a feed each such pair is in doubt, and `--resume` leaves it out |
| Every night of a pair with 150,000 payments was refused as corrected | `ReferenceKey` was made from the four bytes of a mark | It takes eight from the reference itself |
| An amount that was corrected in a rolling export with no reference counted twice | Lacking rows were counted only where the file reached over the whole load | A load's note has its rows of each day |
| Late rows under new ids were refused as corrections, where the export had dropped others | Only numbers were compared | Under ids, single corrections are left to `Amendments` |

## What lost

- Trying every row of a group. One transfer may recur millions of times.
- Reading a time's offset. Banks have stored marks without it, and most files that are in local time give none.
- Doubting exchanged days between files too. A standing order pays on days that are each other's exchange, and `--resume` would drop it.

## Cost

A job that gave `--resume` beside a new id in order to save rows once more must drop it. A feed that writes dates otherwise than the files needs `--resume` each night.
Rows that were loaded with the shorter keys are not found when they come again with another amount, and those loads have no days.
A note takes 14 more characters for each day, up to 100.

**Tests.** `LoadsTest` and `SentAgainTest`.

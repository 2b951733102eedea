# The ledger's rules of level 3

A bank's log holds batches, and no verdicts, so a changed verdict would make a replay end elsewhere. A *guarded* batch therefore has a tag of its own, in an entry of version 6, and
the others keep their rules in `EarlyById` and `EarlyByContent`. The first such entry also changes what cuts forget, and takes the checkpoint to version 8. The leader of an idle bank logs one for that alone.

Later fixes changed some rules again. A *revised* batch has a third tag, in an entry of version 7, and guarded checkpoints now have version 9. Only batches with ids need it: a change stream's, a feed's corrections, a file's with updates, and those after a loss.

## Before the level rises

A site may hold level 2 for days, and the old rules lose rows in silence. So an upgraded voter catches up, decides each batch by both rules, and logs it only if they agree on all but mirrors.
Otherwise it gives the new rule's refusal, or the cause `level`.

At first it caught up only before refusing. In the run below, followers then passed 4 of 9 conflicts and 4 of 6 other such batches, since they had not yet applied the batch before.
Two batches that are in flight together can still pass, as can any at a voter on 0.5.

## Beside release 0.5

Three voters of one bank began on a build of 8477f9bd, under a hold. At each step each got 15 batches: a non-member's conflict, an added day, a zeroed refund, a corrected payer, reused offsets, a slip in the year
and a time for a version. Then their totals by bank, names, loads and accounts were compared, and a round was published with the same count.

| Step | Saved | `conflict` | `level` | Rows, at all three |
|---|--:|--:|--:|--:|
| All on 0.5 | 45 | 0 | 0 | 542 |
| One upgraded | 40 | 3 | 2 | 582 |
| Two | 35 | 6 | 4 | 620 |
| The first goes back | 40 | 3 | 2 | 660 |
| Two again | 35 | 6 | 4 | 698 |
| All three | 30 | 9 | 6 | 734 |
| Fed, all killed, and replayed | | | | 770 |
| The hold ends | 36 | 9 | 0 | 812 |
| At level 3 | 36 | 9 | 0 | 854 |
| Fed, all killed, and replayed | | | | 896 |
| One begins again on an empty disk | 36 | 9 | 0 | 938 |

With revised batches, three voters also agreed on their totals and names at each step from 8477f9bd, after a replay, and with an emptied disk. That feed had pending refunds, changed signs and corrected payers. A log of d9597748 replayed to its own totals.

## The model

`RolesModelTest` sends twelve nights as ids, files, named loads or a stream, while two banks join, two leave, the level rises and a window erases. Under the old rules all 12 of its stories fail.
With more seeds it found six mistakes in the new ones. A payer's account that was corrected across a join was not followed. The check at level 2 overlooked mirrors that move a receipt, and outdated ones that double it.
An outdated version that the old rules had recorded as a mirror's hid the receipt. A receipt that they had deleted came back as a mirror. And a disjoint source took an early day's rows for its own, if all were with non-members.

## Cost

CPU µs a row to parse and apply, in one thread: the second million rows in batches of 1,000, among 600,000 accounts. Three alternating runs, at a load of over 100 on 32 cores.

| Rows | 0.5 | Level 3 | This release at level 2 |
|---|---|---|---|
| Dated, with no ids | 1.18, 1.45, 1.06 | 0.99, 1.27, 1.16 | 2.02, 1.65, 1.25 |
| With ids | 1.51, 1.59, 1.57 | 1.65, 1.65, 1.79 | 2.84, 2.42, 2.43 |
| A file with no ids | 1.54, 1.34, 1.45 | 1.76, 1.48, 1.72 | 2.45, 2.32, 2.28 |

A name from a file with no ids takes one more byte, for its source. At level 2 each batch also waits for its voter to catch up.

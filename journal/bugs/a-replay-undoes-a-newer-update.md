# A replay after a restore undid a newer update (OA1)

**Found by** a tester of the operator's tools.

**How it showed.** A feed with no versions went on after a restore, and changed a payment to 300. The lost batches were then sent again, with the older change to 200, and the clustering had 200.

**Cause.** Such updates have no order but that of their arrival. A restored bank that gets the unknown keys X and Y sees the same whether both are lost ones in order, or X is new and Y lost.
The right result is Y's in one case and X's in the other, so no rule can take both batches and be right.

**Fix.** Until the loss is accepted, an update marks its name, and a marked name takes no second change unless a version, or the offsets of one stream, order the two. A delete of an unknown id leaves a mark too, since its insert may be lost.
The key that the watermark names is the newest lost one, and leaves no mark. The refusal advises the header `In-Order`, under which the ordinary rules hold. A batch that was saved too soon then puts back, once, what the replay has changed of it.

Applying a known key's updates again without that word would have passed the script. But a second replay of only the lost batches would then undo the feed's newer ones.

**The first fix had five faults (OC7 to OC11),** which a tester of the runbook found. Under the header it applied the updates of every known key, each time: so the backup's own batches undid later files,
and a second pass applied a delete that the first had skipped. A deleted unknown id was recorded as known, and refused its insert for good. And it advised `--correct` for files, which reaches other banks too.
Its test drew only histories that began with an insert, and replayed them once.

**Cost.** A replay that is in order, and changes one id twice with no version or offsets, needs the header too. A voter that has just started catches up before it takes a batch.
The marks are in the log, so they wait for level 3. Release 0.5 applies every update that is logged, and has no way to put one back.

**Inserts** at first left no mark, so a lost delete or pending row took back a newer insert. Now an added row is marked against just those. Any other update from before it would have made the insert a conflict, so an insert and its update still need no header.
An insert and its delete do. A file has no key to come again by, so the name records that a replay took it back.

**Tests.** `RecoveryTest` has the histories of three changes, with the backup and the loss at each place, and follows the advice twice; `AfterALossTest`.

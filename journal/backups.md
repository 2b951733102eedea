# Backing up a running site

**The problem.** A backup meant stopping a voter, which stopped a site of one, and nothing said whether the copy was sound.

Only the last option was built.

| Option | Verdict |
|---|---|
| Copy the running folder | Merges delete files, and the log and checkpoint move meanwhile. |
| A download over HTTP | Easy to run from elsewhere. But one token would then fetch a whole ledger, which today none can. |
| A checkpoint of its own, beside the log's | It must not overlap a restore of the machine, and would hash every file again in the voter. |
| **Hard links to the log's next checkpoint, asked for through the data folder** | The voter does only what it does anyway. The command reads the files once, against the sums in that checkpoint's manifest. |

The order is a file that the command keeps locked, so the voter drops the links however the command ends. The checkpoint comes after a barrier, so it has all that was acknowledged before.
It names no owner, and any voter can start on it.

## Doubt

A running voter's `origin` says that it runs, so its copy passes for what a crash left. The hub's watermark can clear such a copy, if the hub heard nothing later. An overrule would still have raised the doubt, but
it lapses after ten minutes, and a site of one starts without it. So a backup has the `origin` of a stopped voter, which nothing but `accept-loss` clears.

`restore` does not overrule. Beside intact voters a restored folder is only an old disk, and beside empty ones the site waits for the operator, as it always has.

## Evidence

`BackupTest` takes one under a feed, and finds after the restore exactly a prefix of the batches, which ends between the command's start and its end. It damages, shortens and deletes each file in turn, and each is refused with the
data folder left empty. No full-size bank was backed up, and each backup is a whole copy.

## Details that the manual leaves out

- A backup's folder appears only once it is whole, and a killed command leaves `NAME.partial-*`.
- After a loss, positions leap by at least 100 million, past those of the lost transfers. Until the bank has reached the hub, batches get 503 if their source has a profile, or if they have a minus or a column that a lost profile may explain. Batches are read by today's members, and a batch or file with a row from before the horizon is refused whole.
- `restore` refuses another cluster's backup, and a voter another cluster's data folder. They know their own by any one site's authority. A bank's backup from 0.5 is known by its `bank.secret` instead, and a hub's backup from 0.5 cannot be checked.
- `GET /v1/loads` has the header `Crosscut-Restored` between a restore and `accept-loss`.
- A batch after a restore is refused with the cause `order` if it may undo a newer row, repeat rows with no ids, or be from before a change of its profile.

# Old and newer formats

## A newer format passed for damage

`Envelope.read` threw one exception for a bad checksum and for another version, and a dozen callers repair on it. With their versions raised and their checksums
sound, a voter overwrote `banks` and `owner`, and replaced its checkpoint from a peer. Events were JSON tagged with class names, and unknown fields were ignored,
so an older voter would have gone on in another state than its peers.

| Option | Verdict |
|---|---|
| A second exception, handled at each catch site | Not enough. The log, the HTTP server and the ranks catch every `RuntimeException`, and each new site would have to remember it. |
| A table of all formats, and a scan of the folder at the start | It repeats each version in a second place, and misses entries that arrive later. |
| One stamp for the whole folder, as PostgreSQL has | It misses a checkpoint that was copied from a peer. |
| **End the process where the bytes are decoded** | Chosen. `UnsupportedFormat.at(place, …)` names the place and calls the process's handler before it throws, so no catch site ever runs. |

Bytes from the network are decoded outside `at`, so no peer can end a node that way. The checksum is checked before the version, so damage never passes for a later release.
"Changes nothing" took two more steps: a start looks at each entry of the log before it repairs the log's end, and `origin` is written only after that.

`NewerFormatTest` finds envelopes by scanning for a name and a fitting checksum, so it knows no layout. It caught the table of names, a format that was written after it, for not naming its file.
The files of clusterings are refused in the same way, but only when they are read.

## Converting the ledger

Release 0.4 read six versions of its manifest and three of its entries, in the running ledger, and chose rules by version for every batch. 0.5 keeps sums by booking day and
names on disk, and has no room for that. The hard part is not the checkpoint but the log. Voters have checkpoints at different positions, a follower may get old entries
from its leader after the upgrade, and the last ones may or may not be committed. All must end in one state.

| Option | Verdict |
|---|---|
| Convert offline, before the log starts | Only the log knows which entries count. |
| Convert the checkpoint, and translate later old entries one by one | Converting and applying would have to commute, for every rule of the window, and the old loads and keys would stay in the new state. |
| Ask operators to drain the log first | No old release has a command for it, and a crashed site could not be upgraded. |
| Run the whole old ledger until the first new entry | Safe, but it keeps the old store, dictionary and tables of keys. |
| **Collect, and convert at the first new entry** | Chosen. 1,500 lines in a module of their own, and a hook of 120. |

A voter links the old checkpoint, and spools the old entries after it. A voter that waits logs a one-byte entry, so there always is a first new one. The conversion
replays only what decides: keys, loads, the currency and the window. That gives the final epochs and the saved batches, whose rows then go straight into their bins, as the
checkpoint's sums do. No old store is ever written, and old files are only read from start to end. The old checkpoint stays the log's until a new one is durable, so a kill needs no code.

Details that were needed for equal states:

- Accounts are numbered as their canonical ids first appear, also in rows that a window has erased, since a later checkpoint has those too. Joining spellings then costs nothing.
- A mirror's payer had a tag of 23 bits, which cannot be widened to 32. Netting old pairs apart is not linear, so all go to one pool for each bank and payee.
- A checkpoint may fall due among old entries, so the spool is immutable files that a checkpoint can link.
- Until then the ledger is empty, and a leader would tell the hub that it has lost everything. So the log does not call such a voter current, or leading.
- A held cut is not converted. Its round is cut again when the bank joins it again. Mostly the hub refuses such a round anyway, having been down for over 13 s.

**Checked** against release 0.4 itself. Its ledger applied 300 seeded histories of 150 entries, which go through all three versions of entries, with reused keys, overlapping loads,
foreign currencies, windows and wrong clocks. Each was converted from four checkpoints and from none. All 1,500 gave the release's own sums, counts, totals, replies and watermark, and
the same account numbers. Four histories are in `ConversionTest`. `ReleasedDataTest` starts real clusters on the folders of all four releases.

One voter with 16 million rows was killed eight times: three times while it converted, and five times after that, with a checkpoint not yet begun, half written, or in place beside the old one.
The next round had the same counts, exact amounts and 2 million accounts as release 0.4's on a copy of the folders. No test in the repository kills a conversion.

**Cost.** Two banks with 16 and 18 million rows, nearly all distinct pairs, converted side by side on six busy cores in 12 and 13 s. Their folders shrank from 407 and 430 MB to 131 and 148, as the marks of rows went.
A full-size bank would take about ten minutes at that rate; that was not run. The conversion has one thread.

## A job that always had `--as-new`

The first plan was that a bank refuses every file until it is told how that relates to its old rows. But 0.4 advised `--as-new` for nightly jobs, and under it still left out a file that it
surely had. Such a job passes the refusal, and running it again after the upgrade doubled its last file, in silence.

Comparing as 0.4 did would keep thousands of lines. The notes that 0.3 and 0.4 left with each load have the file's length and digests of its first and last transfer. `ingest` now refuses a file that has both
at that distance, or anywhere among as many rows. It reads the file once more for this, only under `--as-new` or `--disjoint-from`, and only while a bank remembers such a load.
It does not know a part of an old file, a converted amount, or a load of 0.1 or 0.2, which had no `--as-new`.

## A bug that must stay

A cut of release 0.2 erased by its own date, however wrong. A voter whose checkpoint covers that cut has lost the rows, so one that replays it must lose them too.

## What stays outside the module

Readers of old outcomes, label tables and audits stay where they are. Those files are named by their content, in logged events and at other sites, so converting them would need
agreement on new names, for clusterings that are gone after seven rounds. The log keeps what it needs to tell apart disks from before 0.4.

## Details that the manual leaves out

- From 0.4 or earlier, sums, clusterings, keys and offsets carry over. Old transfers have no id or booking day, so a window counts from their loading.
  A file that 0.3 or 0.4 loaded is refused even under `--as-new` or `--changeover`. It is known by its first and last row, or by one of them on a day that it had. Another part of it, or one converted by `--rates`, is not recognized.

# Excerpts, re-sorted overlaps and forgotten loads

After [loads and their landmarks](loads-and-misreads.md), three kinds of file still counted twice with exit code 0: an inner excerpt
of under about 7% of a load, an undated overlap in another order, and a load whose keys release 0.2 had dropped. Landmarks compare a
few old rows with all new ones. An excerpt needs the opposite, a few new rows against all old ones, so something must be kept for every row.

## What to keep

| Option | Verdict |
|---|---|
| Nothing: look each row up in its pair's sum | Any small file between regular partners fits the sums. Used only where nothing else exists. |
| Digests beside `cluster.json` | Free for the bank, but another operator's machine has none |
| The client sends a digest of each whole row | Exact about dates, but 8 more bytes through TLS and the log for a row of about 26 |
| One row in 64, by its content | Misses the excerpts in question |
| The bank digests the five columns, into a second pair store (`d5fe1bf7`) | Little code, but see below |
| **The same, appended to flat files** | Chosen |

The last two were built. For 15 million rows into three voters, on a shared machine at load 90 to 220, where only CPU time means anything.
Each series alternated with the same build with that one call removed:

| Voters' CPU seconds | With digests | Without |
|---|---|---|
| Sorted and merged in a pair store | 114.9, 123.2, 126.5 | 99.9, 108.8, 104.9 |
| Appended | 105.0, 104.5, 112.3 | 104.5, 116.4, 103.6 |

I had estimated 6% for the pair store, and it was 16%. Sorting bought little: a sample of 256 touches two fifths of its partitions anyway.
Either way a loaded row costs 8 bytes of disk, which doubled this ledger from 114 to 228 MB. Batches that are posted without a load cost nothing.

A search reads all digests. So that a nightly file never pays for that, each load's note has a filter of its days, and a file whose
days are all new is not searched for. The same filter lets next month's standing orders through, which the five columns alone would not.

## Where to draw the line

Four equal rows among six, with no dates, are either an overlap or standing orders, and nothing can tell which. That file used to pass, and
is now refused. Refusing at any equal row would be safest, but some payment recurs in every real file, and the only way on, `--load-id`, turns
off all comparison with other loads. So the line is a tenth of the file in one load, which catches a day's overlap in a week's export, or half
in all loads, which catches a statement. Below it the user is told. Both shares are judgments, and were not fitted to real exports.

Rereading turned up a fourth kind. Monday's and Tuesday's files joined were taken to extend Monday's, so Tuesday counted twice. The rows that a file adds
are now sampled by themselves, in a second reading, if any other load may have their days. There the way on is `--resume`, since `--load-id` would double the rest.

## Loads of release 0.2

That release left only sums. A row that it saved either is its pair's only payment, exactly, or is less than a sum of several. The first is strong
evidence, and counts from a tenth of the file. The second is true of many new rows too, and counts only if the two cover nine tenths. Rows that a known load
explains are left out, or monthly orders would be refused for ever. This also catches a file of 0.2 that has been re-saved, cut or extended, which
its keys never did. A file with a `--load-id` is not checked, since that is the way on.

Tried with the real release on 300,253 transfers: the file shuffled was refused with 256 of 256 rows fitting, an excerpt with 19 of 19, and the
next night among the same accounts passed. A load that was killed after 898,273 of 4,000,270 transfers resumed to exactly its rows.

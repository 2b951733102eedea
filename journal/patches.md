# A repair travels as a patch

**Problem.** At full size every bank of release 0.6 [repaired its sample](where-the-time-goes.md) after the pages had left. Each then uploaded everything again, 37 bytes an account for 19, and the hub merged all nine banks again.
A [mend](upload-under-the-sampler.md#mending) avoided that only for a few weights between a bank's own accounts, and only once.

## What the bank sends

| Option | Verdict |
|---|---|
| Keep a copy of the sample that left, and send the difference | Serves any repair, but costs a copy of 1 GB and two passes. After a new draw the difference is no smaller than the sample. Not built. |
| Send each changed row whole | Needs only a hash a row, but by arithmetic six times the bytes. Not built. |
| **The sampler lists the pairs that it has added or reweighted** (14f0b676) | 4.2 bytes a pair among 30,000 random ones. No pair is removed. |

A patch is the upload's last parts, so the index vouches for it as for the pages, and an audit keeps it. It leaves only once the patched sample has passed. So provisional indexes are no longer written,
and the hub no longer solves a sample that may yet fail. The mends of a bank on 0.6 are read as a patch.

The hub learns which pairs were repaired, and a second rounded weight for those that it had. A second upload told it that for all pairs.

**What still goes twice:** a sample that is drawn anew, and any repaired one at level 3.

## What the hub does

It builds its rows while the banks measure, and patches them when the indexes come. A pair with a ghost goes first to the rank that holds that part of the rosters, since the whole tables of ghosts are gone by then.
Only the pages of 4,096 rows that a patch touches are packed again.

The difficulty is the halo, whose slots are in the order of their ids. One new neighbour on another rank moves them all.

The figures are CPU seconds of four ranks in one process, on recorded uploads of 4.5 million accounts at three banks, with random pairs to ghosts as patches. Each is the range of three or four warm runs on a crowded machine.

| Beyond the rows' own 1.0 to 1.3 | 30 pairs a bank | 30,000, which touch every page |
|---|--:|--:|
| Decode and merge again, as 0.6 did | 3.6 to 4.2 | 3.6 to 4.2 |
| Wait for the patches before writing any row. Not built. | All 1.0 to 1.3 follow the last byte | The same |
| Renumber every page's targets (14f0b676) | 0.4 to 0.5 | 0.8 to 1.0 |
| **Newcomers get the last slots, as a second halo** (136c406a) | 0.1 to 0.35 | 0.5 to 0.85 |

Both built ways gave the same labels, holds and rings, to the byte. The second costs one more exchange in each refresh, and by arithmetic 140 MB a rank at full size.
It also leaves every slot where it was, which lets [the solver begin](the-close.md#under-the-measurement) before the patches have come.

Even 30 pairs a bank touch a seventh of so small a graph's pages. At full size there are 98,000 pages, at about 0.7 ms each, so 10,000 pairs in all should cost 13 CPU seconds, and no patch over 70.

I had expected renumbering to be a small thing. Packing the column again was most of it.

Patching before the rows are written, whenever the indexes happen to be there, would be free. But a rank's messages would then depend on when another came, and it could not be replayed.

## On real processes

Two banks with 200,000 accounts and a hub of three workers ran five audited rounds, with the limit lowered so that every sample needed repairs. `verify` found the exact error at most 0.36 in each, and no invented edge.

| Sites on 0.6 | Level | Bytes an account |
|---|--:|--:|
| The hub and one bank | 3 | 20.8 |
| One bank | 3 | 21.3, 20.9 |
| None | 4 | 11.3, 11.3 |

In a sixth, a worker of the hub was killed after the patch. A spare replayed its rank within the same attempt, and the exact error was 0.35.

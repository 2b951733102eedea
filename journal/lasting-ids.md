# Cluster ids that last

**Problem.** The solver numbers clusters arbitrarily, and pseudonyms change every round, so the hub
cannot compare two clusterings by itself. The aim: after 2% more transfers, 95% of accounts keep their id.

## What goes up

Banks could send a table of overlaps once they have the new labels. The renaming would then arrive
after them, and the label table could not be written until it did. We expected the alternative, last
night's label for every pseudonym, to cost too much. It does not, because the roster's blocks are nearly
pure: 0.10 bytes a vertex at the stand-in's size, 0.08 to 0.27 on most hard graphs, 0.49 with amounts
over 20 orders of magnitude, 0.66 with banks assigned by hash, and 0.87 with 20,000 islands. It travels
while the hub solves, the hub renames before any label leaves, and it allows the second step below.

## Matching is not enough

Share of accounts that keep their id, on 100,000 accounts with k = 100:

| Graph | Matching alone | Earlier partition, one sweep | Its mean conductance / the fresh one's |
|---|---|---|---|
| Payments | .993 | .998 | 0.995 |
| Nested communities | .969 | .994 | 0.996 |
| 40% mixing | .956 | .991 | 0.999 |
| 200 rings | .626 | .998 | 1.037 |
| Geography | .520 | .991 | 1.015 |
| Amounts over 20 orders | .489 | .976 | 0.981 |
| Long chains | .210 | not taken | 21 |

The first column is measured at the hub, the second on the published labels. A better matching would
not help: between two runs on geography, the optimal assignment keeps .524 and the greedy one .518. So
we kept greedy, which also handles millions of islands.

The chains are a real miss. Their "2%" was taken from the chains' own links, so the night joined broken
chains, and the fresh partition was 21 times better. The ids rightly gave way.

Without the sweep, the earlier partition looked 4.3% worse than the fresh one on geography, and with it
1.5%, though their true conductances differ by under 1%: the fresh one is fitted to this night's sample.

## When to let go

The earlier partition is used only if the fresh one moves over 3% of the accounts, so crisp graphs get
the fresh one and pay nothing.

| Test against the fresh partition | Result |
|---|---|
| Mean within 1.02, ranks within 1.2 | Geography reshuffled on night 2 of 10, and 200 rings on nights 1 and 7 |
| Mean within 1.05, ranks within 1.2 | Geography held. 200 rings reshuffled on night 1 for four seeds of six, with means only 0.5% to 4% worse: the two runs made different numbers of rings into clusters, so a rank near that boundary was 1.35 to 1.64 times off |
| **Mean within 1.05, ranks within 1.7** | On six new seeds: payments .995 to .996, geography .989 to .991, 200 rings .998 |

Over 20 nights, geography never reshuffled, and 200 rings did once, on night 12, when 37% kept their id.
That is the design: the partition drifts until it is 5% worse than a fresh one, and is then replaced whole.

The factor 1.7 uses much of the Quality promise's 2 at a single rank, and the fresh run differs a little
from the centralized one too, so this is evidence and no proof. On a second night with 200 rings, `verify`
found the worst rank at 0.77 times the centralized run's.

## Time

At the stand-in's size .996 keep their id. A later round costs 3.3% more CPU, nearly all of it in the
banks' look-ups in last night's table, made while they wait for the hub. Searching each bucket by halves
saved only a tenth of that, so we kept the plain scan. On the round's path are the hub's decoding and
matching: 33 to 38 ms warm on a busy machine, and 440 ms the first time that a JVM runs them.

## Banks that lack last night's labels

At first their accounts were left out of the comparison. A test then called a cluster "shrunk" that went
from 336 accounts to 330, because only 14 and then 12 were at banks that could say. They are now credited
to their cluster's main source.

## Details that the manual leaves out

- A night is *quiet* if the settings are unchanged, and each bank has changes on at most half of its accounts and payees, and at most about 90,000.

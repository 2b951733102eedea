# The hub's round around the solver

**Problem.** At full size, 52 of 219 s passed after the last bank's index and outside the solver: 14.5 to merge, 23 in `refine`, 5.7 for the labels
and 8 for the banks' refinement and the score. Before that the hub idled for 17 s while the banks measured their samples.

Unless stated, figures are from a second night's messages on the stand-in with processors, replayed into eight ranks of the hub in one process, with k two above
the planted number. Bytes and exchanges are exact. CPU is summed over the ranks, the least of three runs on a loaded machine, and good to about a quarter.
No change here moved a label in that replay.

| Stage | Before: CPU s, MB, exchanges | After |
|---|---|---|
| `merge` | 1.7, 72.9, 4 | 1.5, 52.6, 4 |
| `refine` | 5.7, 50.6, 41 | 2.4 to 3.2, 10.6, 34 |
| `labels` | 1.0, 6.1, 6 | 0.5 to 0.6, 0.8, 2 |

"Before" is e945b67, which already decodes before the `merge` stage. That work is another 1.5 CPU-seconds.

## The 23 s were not last night's partition

[The last entry](full-size.md) blamed it, and so did I. But no line of it changed between the round that took 11 s and the one that took 28, and
a rank's bytes had risen from 12.5 MB to 90.7. One refresh of the halo's labels is 12 MB, and one of global ids about 32. Two of the latter and one of the former are what
[spare labels](spare-labels.md) cost. So the later rounds had found a few communities fewer than k, and searched for tight pairs twice. That is inferred from bytes and exchanges; the logs did not count communities.
The 12.5 MB leave no room for the refresh with which the earlier partition is tried, so it was not.

Pairs are now sought once. Two vertices are a pair if each chooses the other, and a rank sees that for itself where it owns both. The worst of the best such pairs bounds the scores that can matter,
so it asks other ranks only about the few choices that beat it. The result is exact. Last night's partition is judged as before, and has a stage of its own, `lasting ids`.

**A wrong guess.** Stray accounts can fill k × k cells of the overlaps, and I expected seconds at rank 0. I wrote a version that sums cells on all ranks and drops the negligible ones.
Then I read rank 0's log: 1.1 CPU-seconds for all of `refine`, and 0.6 for the rings and the lineage together. Three more collectives would have eaten most of the gain, so it was neither timed nor kept.

## Solving while the banks measure

[The merge's entry](merge.md#sending-before-measuring) rejected this, since a repair would have cost every site an attempt. With layers it need not.

| Option | Verdict |
|---|---|
| A first index before the measurement, and a verdict after it | Two indexes, and the early pairs would still wait for the first. Not built. |
| Keep the first solution after a repair, and only check its cuts | The clusters would come from a sample that failed. Not built. |
| Give up the solve as soon as a repair is heard of | A step would depend on when a message came, so a rank could not be replayed. Not built. |
| **Send the header first, read the one index after solving, and go again if it names other parts** (e945b67) | The bank's only change is a longer first message |

A layer says whether it is the last before the measurement, and carries its round, bank, cut and place. So the hub needs the index only to vouch for what it has read. Each rank keeps its parts' hashes, and one sum
says whether all agree. The same test judges a graph that was kept from an earlier attempt. The indexes are awaited on another thread all along, because an upload that breaks the bound is held up but must be refused.

Rosters and early pairs are now decoded, and the table of ghosts is spread, while the link is still busy: that is about half of the merge's CPU. The price is a second merge and solve after any repair.

**At full size this was the wrong cure.** Once the banks were faster, a run on separate machines showed their measurement ending about 12 s before their last page arrived: the link sets the pace.
And errors of 0.39 to 0.43, against a limit of 0.44, make a repair somewhere likely on about one night in four. So a page that had early pairs now waits for its bank's index, and reads any repair before the only solve.
Solving ahead remains for shares too small for early pairs, such as the stand-in's.

## Rows before weights

The weights are a fifth of an upload, or about 7 s of the link, and come last. The second layer of early pairs lacked up to 2.5% of the pairs. It now leaves after the top-up, and has them all (354e988). So the hub looks up ghosts, builds rows and halo, and finds the
islands while the weights travel. If they bring a pair after all, as a repair does, it builds afresh from the decoded pages.

| How the weights get into the rows | Verdict |
|---|---|
| Deal the far entries again, and keep only look-ups and halo | Hides under half. Not built. |
| Carry each edge's number through the sort | A far entry has 7 spare bits. Not built. |
| **Each rank sends its steps in the order of its rows, and the receiver has sorted its entries to match** | No ids travel. The same graph to the bit. |

| Eight ranks, from the last page to the islands | CPU s | MB | Exchanges |
|---|--:|--:|--:|
| Weights with their pairs, without the components | 1.5 | 52.6 | 4 |
| Weights last, with the components | 0.6 | 3.8 | 1 |

The plan for that exchange adds about 0.8 CPU-seconds before the last page. By arithmetic all the work ahead takes 6 s on 320 ranks, so it only just fits.

## Ghosts' labels go from bank to bank

They are in the order of pseudonyms, so each takes 11 bits: 4.4 of the 5.2 MB that go down on the stand-in, and about 65 MB a bank at full size. That is 2.6 s on the one link from the hub, and 0.6 GB through its leader.

| Option | Verdict |
|---|---|
| The hub sends them | No extra trip. Kept for a hub of one rank, which needs no look-up. |
| **Each ghost's bank sends them, if the hub is a team** (a9ddce3) | Eight links, so 0.3 s, and one more trip of at most 0.125 s. No look-up at the hub. |
| Banks swap last night's labels while the hub solves, and then only changes | About 1 s more, but a payer would learn the past of accounts that it pays for the first time. Not built. |

The times are arithmetic. The round's bytes are the same, but each bank is now the sender of its part.

## Smaller steps

| Change | Gain |
|---|---|
| Entries between ranks go as narrow columns, in about 38 bits and not 64 | 72.9 to 52.6 MB. Packing costs CPU, which this machine could not resolve; by the prices of separate machines, at least half of the gain stays. |
| A page that lies across two ranks is put together by one message, not by an exchange | Two exchanges |
| The totals are summed after the pages have left | One pass and one sum leave the critical path |
| A rank waits for four of its messages at once | Fetching 93 pages one by one had taken 0.9 to 1.8 s. Not timed since. |
| Last night's labels are fetched and decoded during the solve | The same again |
| A bank searches its ledger for rings' payments beside its last sums | A fifth of its CPU after the labels now fills waits |
| Sweeps keep a list of the vertices that are not firm | Their scans fall from 13% of the samples in `refine` to 6%. The stage's total is within the noise. |
| Group sizes go page by page | Nothing that grows with the graph passes through a first rank |

## On separate machines

One warm round at 4fd8a26, before the rows were built ahead: 20 million accounts at two banks, and 16 one-core ranks at the hub, so that each had the share of one among 320 at full size.
The links were slowed to 45 Mbit/s, and with two banks all ghosts' labels cross one of them. A larger team pays more for each exchange.

| Seconds | `merge` | `refine`, with `lasting ids` | `labels` | From there to the score's end |
|---|--:|--:|--:|--:|
| Full size, 131 ranks with 2.4 times the share each | 14.5 | 23.2 | 5.7 | 7.6 |
| This run | 2.3 | 1.7 | 0.4 | 5.3 |

## Not done

- **No trip between sites was removed.** The critical path has eight: the request, the upload, the labels, the changes, the sums, the commit, "served", and with a team the ghosts' labels.
  [Round control](round-control.md#what-is-left-on-the-links) says why the last ones stay.
- Dangling trees need no weights either, but are still peeled after the last page.

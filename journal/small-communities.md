# Faults in one small community

**Problem.** A large share is searched for only three steps from its worst stars. The docs admitted that a fault spread over one small
community could go unseen, but nobody had measured how often.

Natural samples did not show it. With 15,000 accounts in communities of 6 to 60 beside 200,000 others, the worst error that sat in a
small community was 0.423 in 20 seeds. (Elsewhere in those graphs the true error reached 0.478, with 0.432 measured.) So I planted faults:
a real sample of 400,000 accounts, in which one community at a time lost half of its cut while its degrees stayed right. There were 72, of 8 to 200
accounts and with conductances from 0.01 to 0.33. A fault counts as found at 0.44.

| Measurement | Found | Misses |
|---|--:|---|
| Stars, three steps and the region, as before | 36 | Nearly all below a conductance of 0.1, and many up to 0.2 |
| And a search of the remote rows from noise | Not counted | A test's cut of conductance 0.07 among 640,000 accounts: noise cancels over a community |
| That search from a start of one sign, and the hierarchy's weak cuts summed exactly | 69 | Sets that the hierarchy found with a few strangers in them |
| **And sets that err by much of the limit lifted in that start** | **71** | 20 accounts at 0.24 |
| The same, keeping only rows with half of their edges in the search | 70 | Also 8 accounts at 0.19 |
| **With a third** | **71** | |

I had expected the 24 steps on the whole share to be the sure remedy, and only too dear. They are not: in an earlier set, they missed 9 of the 15 faults
below a conductance of 0.1. A probe needs more steps the weaker a set is, and those are just the sets that the hierarchy finds. So cuts are summed in
every share, whatever its size.

Noise inside a small community was found by the old stages too, in every case that I could build. The noisiest rows are searched all the same, as
the region holds an ever smaller part of a larger share.

**Cost.** The first version (2700cfb) searched 79,000 vertices of a stand-in bank across its ranks. That was 48 supersteps more, mostly on the few
ranks that hold block 0, and a model of 16 one-core workers put it at 1.1 s of 16. Most of those rows hung on heavy pairs and met by chance. Pruned,
there are 16,000, which rank 0 searches alone. All the additions together take about 4% of a bank's time to its upload.

**A test changed.** `SparsifierTest` asked that eight seeds of a clique need no repair. Over 1,200 seeds of three cliques, one design needed 7 repairs and
the other 11, so any change to the rates could fail it, and this one did. It now allows 8 in 400.

# Who owns an edge between two banks

Both banks may see a cross-bank transfer, but the merged graph must hold it once, and each bank's cut
is a position in its own log.

## Options

| Rule | Verdict |
|---|---|
| Each end gives half the weight | Wrong. The two banks' cuts differ, so a transfer can be before one and after the other: half of it would be in the graph. It also makes weights depend on mirrors. |
| The bank with the lower number owns the pair | It sees the other direction only through mirrors, so the same fault. |
| The payer's bank owns each direction | Chosen. The shares are disjoint for any choice of cuts, so their Laplacians add, and so do their errors. |

These were settled by argument, and only the last was built. Two accounts that pay each other across
banks give two edges, one in each upload, and the hub adds them. `DisclosureTest` checks that in the audit,
and checks that the uploads are the same bytes with mirrors and without.

## What the rule costs

**A bank is blind to what its accounts receive from other banks.** This showed up in three places.

1. *Vertices.* An account that is only ever paid from elsewhere is in no share of its own bank. It
   gets a row from alignment, no resistance class, and the hub's label. Refinement never moves it.
2. *Refinement.* A bank would pull an account out of a cluster that pays it from elsewhere. Mirrors
   could supply that weight, but then labels would depend on them. The hub sends a coarse class of it
   instead, from the kept edges. Labels and those classes together cost 0.24 bytes a vertex on the
   stand-in.
3. *Scoring* needs nothing. Each bank sums its own edges for both ends' clusters, so the totals are
   exact. It needs only its ghosts' final labels.

**Mirrors leak in through numbering.** A mirror can add an account to the dictionary, and so shift
every later id. Sampling draws by vertex id, so building the share on dictionary ids would make labels
depend on mirrors although no weight does. The share is therefore numbered by a hash of the names,
and the label propagation that orders it counts whole votes, so that no sum depends on order.

I first meant to number the share by pseudonym, which is already free of mirrors. But pseudonyms are
known only after alignment, which takes a trip with whole mirrors and several without. A private
numbering lets resistances run meanwhile, for one more sort and one more table at the gateway.

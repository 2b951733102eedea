# Ring ids, and a ring's evidence

## The problem

In a trial week one unchanged cycle ranked 7, 9, 8, 9, 14, 16 and 51, and could be found again only by
typing a member's id. At one bank the top ring showed one account and no payments, since only payments
between the bank's own members were kept, as single-precision weights.

## Ids

| Option | Verdict |
|---|---|
| A hash of the members | Changes with one member, and is a lasting pseudonym at the hub |
| Each bank names its own part | The sites would disagree |
| An earlier ring for every row, as for clusters | Sends something for each account, and tells the hub which member is which |
| Counts of overlap, by pair of rings | Chosen. The message travels with the tally sums, so there is no new trip. |

The earlier ring of each account is in the label table that a bank reads for its earlier clusters anyway.
Counts still link a bank's only member of a ring from night to night. Any id that lasts does that, since
the table gives each bank's number of members.

An id is the round and rank of its first listing. A counter would have to survive the loss of the hub,
and round numbers already do. It also gives ids to the rings of outcomes stored before there were any.

Seven nights on a local cluster: 200,000 accounts at five banks, 100 planted rings of four shapes, and 1%
more transfers each night.

| | |
|---|---|
| Of the first night's top 100, listed under the same id on all seven | 99 |
| New or changed in the top 100, each night | 2 |
| New or changed below them | 63 to 152 of 76 to 170 |
| `joined` and `left` that differ from the banks' exported members | 0 of 916 |

I had expected the filter to leave a short list. It does at the top, but the foot of the list is groups
near the threshold of one half, which come and go from night to night. They stay in the filter, in order of
rank: a cut-off would hide a real ring that is still small.

Who joined or left is worked out when it is read, from the two label tables. Storing it would have kept
account ids for longer than the site keeps their clustering, and the bank writes its table before the hub
has matched the rings.

## Evidence

The wish was each member's total to and from the ring. A bank's nodes know during the round which payees
are members, so the total paid would be easy. But the bank holds every payment, and an exact total over
three payees names the three. Rounding does not help when one payee is most of it. The total received would
have to come from the payers' banks, through the hub.

So a bank gets totals to and from all accounts at the ring's other banks. They follow from its own ledger
and the public table, and leak nothing. They are upper bounds, and tight ones where it matters, since a
strong candidate keeps most of its money inside. The ledger already sums mirrors by payee and paying bank.

| Source of the amounts | Verdict |
|---|---|
| The share's weights | Free, but cents are lost above 131,072, there are no mirrors, and under `count` or `log` no money |
| The ledger, when asked | Later than the cut, and a scan of millions of pairs on a voter for each page |
| The cut's shards, fetched again | Chosen |

Each rank fetches its shards while the hub solves, and scans them after its last sums have left. On
3 million random pairs a shard had 6.6 bytes a pair, and the scan took 44 to 60 ns of CPU a pair on a
loaded machine. At full size that comes to about 100 MB and 0.8 s for each of 45 ranks, beside the hub's
scoring; this is an estimate, not a run. In the week above, a bank's whole last stage took 94 ms of a
7.4 s round.

I first meant to find members by their vertices in the share. A collector that pays nobody has none, and
is just the account whose evidence was missing. Members are now looked up by name at a voter.

## Parameters

`labels?cluster=3` returned every account. Each route could have listed its parameters, but that would be a
third list beside the handler and the OpenAPI description. The server now reads the description, so a
parameter that is not documented cannot work.

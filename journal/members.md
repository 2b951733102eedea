# Banks that join and leave

**The problem.** To admit or release a bank, every site had to discard its data. A bank was its place in a list, the hub was the list's length, and the data folder, the ledger and
each handshake pinned that list. Trust was read once, at the start.

## Who decides

Only the last was built.

| Option | Why not, or why |
|---|---|
| Each operator edits the configuration, and nodes reload it | A site's voters would number banks differently for a while, and nothing says when the change has happened. |
| The hub logs the change, and tells the banks | A hub that is lost just then comes back with a member that no bank has, while the standby may have given that number to another. It would need the offer and the fence that a round has. |
| **One bank logs it first, and hubs log only what some bank has** | The hub only counts the admins' words, which are in the banks' logs. So an empty, restored or standby hub needs no code of its own. |

A membership only grows: a bank is appended, or marked as having left. So two of them merge in any order, and one signal serves to announce a change, to catch up a restored bank and to teach an empty hub.
Only admissions do not commute, so the lowest-numbered member logs all of them first. A site's configured list counts for itself until it has logged one, and is never passed on. Otherwise a newcomer, whose list
has itself, or one edited file could add a member with nobody's word.

The price of the merge is that a name is used once. Giving a returning bank its old number would bring its old edges back, and a new number under the old name would leave its earlier rows "already saved" and in no graph.

## Three numberings

| Number | Used by | The hub's |
|---|---|---|
| Permanent | Ledgers, links, watermarks, byte counts | 256, and the standby 257 |
| Place in a round | The computation, its messages, attempts, an outcome's counts | The number of banks |
| Place in a clustering | Whoever reads one later, by the order of its manifest's cuts | The same |

Permanent numbers everywhere would have put holes into every array of the round. Keeping attempts by place also lets all earlier logs be read as they are. A hub changes its members only between rounds, so places hold for a whole round.
The link process dealt sites to continents by their numbers. With 256 the hub would have moved to the middle continent, and every round under `--wan` have become faster for nothing, so it has its old turn.

## What a leaver takes with it

- **A number.** A hub opened round n once one bank had logged n − 1. It now waits for all of them, and a departure is first logged by a bank that knows of as many rounds as the leaver.
- **A clustering** that only it had logged, if the hub is lost too. A bank notes the round whose labels it held while the members changed, and the next hub leaves that round's end unknown. The first version passed on only whether
  the newest round was such a one, and seed 806 of the simulation had a round published and then refused. With the round's number passed on, it holds.
- **A takeover** waits for every bank, so a hub that is still taking over also counts words. Otherwise the loss of the hub and one bank together would stop the consortium for good.

## Payments with it

| Option for new rows that name it | Verdict |
|---|---|
| Refuse them, as with any unknown bank | Every other bank's feed would stop at the moment of the departure. |
| Save them as before, and leave them out of rounds | Its ids would go on piling up, and the money would be in no total that rings are judged by. |
| **Payments with a non-member, with no declaration** | Chosen. A row with an id that was saved as an edge counts as repeated when it comes again, where it would have been a conflict. |

Earlier rows stay in their owner's `transfers` and `amount`, which count what a bank owns. Taking them out needs counts by bin and bank. Rounds drop their pairs, and [their ids become tags](ids-that-leave.md),
which are enough for the comparison above.

## A batch that is read by old members

A voter that had just started read batches by its configured list, before it had replayed an admission. Under `Outsiders: true`, payments to the newcomer were acknowledged as payments with a non-member, and were in no graph.
Without that header they got 400. A record of clients' replies across restarts showed the first.

Waiting until the voter is current would cost every batch a round trip, and still leave a race. So a batch says how many banks had joined and left, as it says by which profile it was read. The ledger refuses it if the log has other numbers,
and its voter catches up and reads it again. A configured list is never compared, since voters' files may differ. The test is `StaleMembersTest`.

The whole log can be behind too. A bank that was restored from before an admission, and was cut off from the hub, saved 212 of 2,000 resent rows as payments with non-members. It now logs its doubt only once its members agree with the hub's,
and until that entry a batch that may name non-members gets 503. Asking whether the hub is in reach would have stopped such feeds in every later outage too. A bank that starts on empty disks looks like a new one, so every log now records once that it has agreed with the hub, and such batches wait for that too. A new bank can still save other batches with no hub. The tests are in `BackupTest`.

## Evidence

`MembersTest` adds random admissions, departures and second thoughts to the round's simulation, in two thirds of the seeds with two hubs, takeovers and emptied hubs. Each log's first sight of a change is checked against the words that were given.
It showed that an emptied hub finds nobody once all the banks that it lists have left. That was [fixed later](bugs/every-founder-leaves.md).

`ChangingMembersTest` runs the runbook's own lines on five separate sites, and on a local cluster checks exact counts and vertices after a newcomer's history is loaded twice, and after a departure.

`faults --members --count 4 --banks 2 --rate 2000 --accounts 4000 --k 8 --seed 1` first broke Traffic: while a newcomer waited, the link carried 54 KB in a round that no node had counted. In TLS 1.3 a caller's handshake
ends before the other end judges it, and the newcomer's log had only three refusals for all those calls. It took the rest for broken connections, and called again after 200 ms. Now any handshake with no packet behind it waits 2 s.
The same run then kept every promise in 25 published rounds, with at most 8 KB uncounted.

Seed 107 found this once its schedule had shifted. One bank alone served a clustering and was then removed. The standby took over, knew nothing of it, and had the others free their labels.
When the first hub took over again, its newest clustering was one that no member could serve. It now drops such a clustering first, so that all sites serve the same one. The round stays published.

## What is left

- Nobody counts the refused handshakes of a bank that is no member, about 2 KB a second. One that was removed while cut off calls until [the hub tells it](bugs/two-lost-banks.md).
- Two banks that are both gone for good leave only with [the hub operator's word](bugs/two-lost-banks.md).
- In the fault test a guest pays the others, and nobody pays it. Its own nodes are struck only by a cut.
- A file with no ids that extends a day which had rows with a leaver no longer has all of that day's rows, so it is refused until `--resume`.

## Details that the manual leaves out

- If all banks that a rebuilt hub knows of have left, one that still runs tells it of the others. Failing that, stop them all, make the hub a [new folder](../docs/security.md#renewing) from today's list, with `trust --left` for those banks, and rebuild it.
- In three cases a hub cannot tell a lost bank from one that goes on elsewhere, and a trouble says that it waits:

  - One of two banks is to be removed, and the hub has not heard it since the hub was promoted, rebuilt or restored.
  - The bank was lost during another change of the members, which it alone may have logged.
  - Several banks are lost, so none of them has the word of all the others.
- A word counts only while its bank can confirm it to the hub. A withdrawal that comes too late gets 409, or 503 while that is unknown.
- If a bank was removed while out of reach, it learns of that when it next calls the hub between rounds.
- A bank that has left is refused. If it still calls, the hub calls back at its last known address and tells it the present members, with newcomers' certificates and gateways.
- **The header `Outsiders`.** A new or restored bank answers 503 to it until the hub has confirmed the members. For a restored one, a hub that was rebuilt too, or is one of two, must first hear all banks.

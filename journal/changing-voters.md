# Adding, removing and moving voters

A site with one voter could never have three, and a new address meant restarts at every site. Raft has a known way to change members. What it lacks is our
[distrust of disks](recovery.md): a voter that starts must hear enough of "the voters", and its disk and its settings may both be wrong about who those are.

## Options

These were settled by argument. Only the last was built.

| Option | Verdict |
|---|---|
| Stop the site, and begin a new generation with other voters | Little code, but it pauses ingest and needs every voter to answer |
| One entry for a change of one voter | The entry can be committed without a majority of the old set. Those voters then go on vouching for a set that has ended |
| One entry, under both majorities until it is committed | What is committed is forgotten in a power cut. The last of two voters would wait for the removed one for good |
| **A learner, and then joint consensus in two entries** | The set follows from the log alone, and a majority of each set has the next |

## The rules that Raft does not have

- **A survey follows the sets that it hears of.** It goes by the set of the best log that could be elected, and asks whomever that names. Disks of a lineage that most contradict have no say.
- **Settings carry the last committed set.** They are a second witness beside the disk. If no log has their set, all disks have gone back in time, and the site waits for an overrule. Its next leader then
  logs that set, so a backup from before any change can be restored to today's voters.
- **An only voter listens for 0.4 s before it starts.** With an empty disk and its first settings it would otherwise found a new log beside the voters that were added to it.
- **A newcomer is sent only what a majority of the old voters has.** A site can restart without hearing it, and would then turn its longer log away as another history.
- **A silent learner, or leaver, costs a restart 11 s.** It may think that it votes, and hold a vote that the starting voter has forgotten.
- **Any change ends all [bonds](bugs/second-restart-stops-the-site.md).** Among four, a voter can be admitted without hearing its partner. Three [bind again beside a learner](bugs/restart-while-replacing-a-voter.md).
- **A leader never removes itself.** It hands over, and the leaver is not sent the last entry, which would give it the best log and no right to stand.

**What stays impossible.** If all voters of an earlier set come back with that time's disks, settings and keys, and nobody calls them, they are a copy of the old site, until [another site tells them](bugs/former-voters-act-as-the-site.md).

## Around the log

- Stored clusterings lie beside the log, each on a majority. Going from three voters to one could have left none, so a change waits until the newcomer, or most of those that stay, have all.
- A voter must take calls from one that it has never heard of, and from no worker. So a new voter's certificate says that it is one.
- Addresses are not logged: the log cannot be reached without them. Each voter greets the others, and of any two the one with the newer settings knows the other.
- A leader gives other sites a card with its gateways. Only the lower-numbered site calls, so one that has not been called for 8 s leaves its card there. Cards count only once something has changed,
  since the listed addresses may be a firewall's.
- **A bank that shrank to one voter took itself for restored.** An only voter compares its folder's age with the hub's watermark, which a removed voter had sealed. The first run on real processes showed it. A watermark now names its set.

## What the simulation found

An operator in `Storm` changes the voters about twelve times a run, between one and five, while the faults strike. Removed voters stay running, and two machines in three miss each new version of the settings.

| Finding | How often | Fix |
|---|---|---|
| A newcomer counted when it had only what was committed one batch earlier | 9 of 1,400 | It needs its own enrolment too |
| Of two voters, one began a generation and the other went on without it, and they elected nobody | 2 of 20,000 | Such a voter surveys again. It needs no change of voters, but two had been simulated only with sound disks |
| A hung disk reported entries that it never synced, and crashes alone then needed an operator | 1 of 3,000 | It reports what it has synced. A hung leader reports nothing until it has given way |
| A learner applied entries of which both voters' copies were then lost | 1 of 3,000 | None: it is the loss of a majority's disks, and a learner is no copy. The simulation no longer harms disks so |

In three more runs the site rightly asked for an operator, and the simulated one did not come: it had not expected that with two voters, or for a removed voter's disk. The last sweep, of 7,500 new runs with changes, found nothing.

Of seven planted bugs, 80 random runs each caught two: a survey by the voter's own set, and a commit by the new majority alone. The other five got a scene in `VoterChangeTest`.

## Pauses

The longest gap between acknowledgments, for a client that sends one small batch after another and tries the next voter on an error. A bank of three, on four cores of a busy machine. All 5,962 batches counted once.

| | Seconds |
|---|---|
| Nothing | 0.03 |
| The leader restarts, by `SIGTERM` | 0.29, 0.15, 0.20 |
| A follower restarts | 0.04, 0.04, 0.04 |
| `add-voter` | 0.09, 0.04, 0.04 |
| `remove-voter`, of the leader of four | 0.20, 0.65, 0.03 |
| The same, of two | 0.22 |
| `move-voter`, of the leader | 0.04, 0.12, 0.04 |

The ledger was small, so `add-voter` took 7 s. It was not tried with a full-size one.

## Details that the manual leaves out

- If two sites both change all their addresses while they are out of touch, list one under `gateways` in the other's `node.json`.
- If all of a site's former voters return with their old disks and settings, they stop as soon as a present voter or another site tells them. If none does within 3 s, they act as the site until then.

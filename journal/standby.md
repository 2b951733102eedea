# A standby hub

**The problem.** When the hub's site was lost, every bank edited its settings and restarted, and every ring was renamed. Nothing kept two hubs
apart. A rebuilt hub also dated the banks' last round with the moment at which it heard of it, and served that as `requested_at`.

## Where the standby gets its data

Only the last of these was built; the others were rejected on paper.

| Option | Why not, or why |
|---|---|
| Stretch the hub's voters over two sites | Two sites have no majority that outlives either, and followers carry uploads. |
| The hub sends its log to the standby | One link instead of nine. But the standby's links to the banks stay untested until they are needed, and a broken link between the hubs looks like a lost hub. A commit that only some banks heard must be fetched from a bank anyway. |
| **The standby talks only to the banks** | It sees what matters for a takeover: whether a bank lacks the hub. The same copy gives a rebuilt hub its last clustering, with its true times and ring ids. The hub needs no setting for it. |

The price is that the standby never learns the hub's refusals, or who asked for a round.

## Fencing

Hubs own epochs in turn, even and odd, so a claim needs no agreement and names no site number. A round needs every bank, so a hub that has all banks'
word for its epoch has stopped the other. That left two ways for a number to get two results.

**A commit that no bank has heard.** The old hub serves round R and calls it published, while the new one finds every bank only prepared.

- Presuming a commit is wrong, since the old hub may have cancelled. It must be free to refuse alone, within 15 s of being cut off.
- Calling R unknown for ever leaves a published clustering whose labels no bank has.
- Chosen: the hub's commit is an offer, and the first bank's log makes it real. The hub shows nothing until a bank reports that. The round waited for the banks anyway.

A cluster with one hub kept the earlier commit point at first, and [now has the offer too](#an-only-hub).

**A number that no bank has heard.** A hub that has just been cut off opens n and refuses it, and the other would publish n. Odd and even numbers
would solve that, and so would asking the banks before each 202. Instead a hub opens n only once every bank has logged n − 1 (one sufficed until banks could [leave](members.md)), which they have long done, and a
takeover skips one number. The first version skipped it silently. A client that waited for that round then got 404, and the stale mark of its refusal was lost. Recording it as refused mended both, and
removed a field.

## What the simulation found

`StandbyTest` runs two hubs under the usual faults, and adds promotions, splits, wiped hubs and blows at the commit.

- Seed 8621: a standby that had just been cut off served an older clustering unmarked. The banks gave it up after 6 s, but a late signal had kept it fresh for longer. They now wait 13 s. 20,000 seeds then passed.
- After a split healed, the standing hub took over at once from one that was about to settle, because a bank had lacked that for long. It must now have heard all banks for 9 s.

Seven guards were then taken out, one at a time. 1,500 seeds caught four: the offer, the skip, the wait for all banks, and a rebuilt hub's new epoch. They missed the epoch on a bank's late
events, the rule about n − 1, and the wait for the old hub's stale mark, so each of those has a test of its own.

## Figures

Half of the stand-in (1.67 million accounts, 25 million transfers, nine banks, k = 2,000, `--wan`, one node a site), since the whole did not fit in the 12 GiB at hand. All
nodes shared six cores of a busy machine. The publishing hub was killed and its disk deleted.

| | `promote`, s | `round`, s | Both, s |
|---|--:|--:|--:|
| Hub lost | 11.7 | 21.4 | 33.1 |
| Standby lost | 11.5 | 20.4 | 31.9 |
| Hub lost again | 10.9 | 20.4 | 31.3 |
| Planned, both running | 2.2 | 19.9 | 22.1 |

Nine of those seconds wait for the lost hub to have marked its reads stale, in case it still runs. Every round had all 25,025,253 transfers and the same 240 ring ids. A running standby added 35 KB to
a round of 25.7 MB, half of that the outcome. The nodes' count was within 0.01% of the link's.

`faults --promotions` kept every promise in 8 turns with two banks (seed 1), and in 10 with three banks and `--large` (seed 2).

## An only hub

An only hub that lost its disks could give a number two results, and the fault test's checker excused any disagreement around such a loss. I found three ways, all with one cause: the hub told a client something that only its own disks had.

| It had said | Then | Now |
|---|---|---|
| 202 for n, and "refused", while cut off | It gave n to another round | The 202 waits until a bank has logged n, and until then no list shows the round |
| R is published, and no bank had heard | "No bank serves this round" | Its commit is an offer, as with two hubs, which removed a branch |
| After its loss, R is refused | A bank that was still prepared logged a late commit | It says so only once no bank holds R's labels any more |

Skipping a number after each loss, as a takeover does, was rejected on paper. A hub that is restored from a backup of just before n cannot know that it should, and neither can an empty one whose banks have logged no round.
Waiting closes both, with two hubs too, where the simulation had excused the same case. It delays the 202 by a round trip and two log entries, and the round not at all. The price is that a hub which is cut off at its commit cannot end that round until it reaches a bank.

The simulation now loses an only hub, often at its commit, and brings it back empty or from a backup. It found one more way: a round that was refused during the cut, and published from a backup of its middle. Real voters refuse
a round after 13 s of being down, which the model lacked, so that needs a restore within 13 s of its backup. 1,999 of 2,000 seeds then passed.

In seed 1978 an emptied hub opened round 1 again. One bank had logged it, and that bank's deposed leader, which had not, reported last. I first took it for a fault of the model, since a gateway drops a term once it has heard a later one.
But an emptied hub may hear only the earlier, and a leader goes on for some seconds after its voters' pledges have run out. A report now says whether they still held, and the hub believes a tenure only from its first such report.
Reporting only while they hold would have been simpler, but a bank with slow voters would then look unreachable in mid-round. 12,000 seeds pass.

## What is left

- A hub on empty disks is believed only after 30 s, as any site whose terms begin again.

## Details that the manual leaves out

- When the standby takes over, a running round is published if any bank already serves it, and otherwise refused. The next round number is skipped, and reads stay stale until the next publication.
- If the hub is lost and the only bank that knew how a round ended leaves, that stays unknown.

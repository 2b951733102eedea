# Upgrades by levels

**The problem.** A handshake demanded the very same release, so nine banks on three continents needed one change window, and only a backup led back.
Writers always wrote the newest form.

## Where a level lives

Only the chosen options were built.

| Option | Verdict |
|---|---|
| One level for the consortium, logged by the hub | A bank's stored formats would wait for the slowest bank, and a lost hub would take the decision with it. |
| An event in each site's state for rounds | Two more kinds of event, and a field through every copy of two large records. |
| **A machine around the site's own** | 170 lines for banks and hubs alike. It sees each entry and checkpoint first, so an old release refuses the rise itself, before any format that followed it. |

The consortium's level is the lowest site's, and the hub logs it with each round. I first meant it never to fall, as a site's does not. But then a newcomer or a restored bank on the
release before could not take part, which the promise says that it can. Letting it fall costs nothing: every build that can talk to such a site still writes its level.
The standby counts, since it copies each outcome. While no bank has heard it, the last clustering's level stands in for its own, so rounds neither rise past it nor flap.

The handshake names the range and the logged level. Overlapping ranges are not enough: a build for 2 to 3 overlaps one for 1 to 2 whose site is held at 1, and could not read it.
Inside a site both levels must be in both ranges, and on a link only the lower.

At first a voter named whatever level it had applied. `faults --upgrades --count 2 --seed 2` showed the flaw: one that replayed its log named a level that the site had left, and the newest release turned it away.
With an old checkpoint it could never have caught up, since a starting voter must hear all others. Now only a voter that has caught up names a level, reports one as a trouble, or raises it.
The same run then kept every promise, through 30 restarts and 12 further faults.

## Going back

| Option | Verdict |
|---|---|
| Rise only on a command | A site that forgets it never gets the new behaviour, and is turned away one release later. |
| A setting in `node.json` | Ending the hold takes a third round of restarts, and one stale file decides. |
| **Rise by itself, unless a hold is logged** | One entry. A rise that is applied after a hold is void, so there is no race. |

A node that is down keeps the level where it is, or a crash in the middle of an upgrade would lock it out. A node that goes back in the instant between its answer and the entry, with no hold, is refused by name.

## Builds

A level says what bytes mean, not which bytes a rank computes. Ranks repeat each other's decisions, and a spare replays a rank from its peers' logs, so a team has one build, told by the checksums of its classes.
Keeping it to the leader's build would also have freed briefs and results from levels. But one new leader would then idle two hundred old workers, so the largest team of any build computes.
The plan names that build, since a node that restarts is handed its old seat before the leader notices. A site that begins a round again on the other build needs nothing new: others already compare its messages by hash.

An engine is started from the node's class path, perhaps days after the node. If those jars have changed, it is killed before it computes, and the node has a trouble.
Exiting instead would restart all of a site's nodes at once when a tool replaces their files together.

## Evidence

Tests have only one build, so they put other `version.txt` and `levels.txt` files ahead of it on the class path. That shows handshakes, holds and rises, but no real change of format.

So it was also run by hand with two builds: 5187bd30, which offers levels 1 to 2, and the same without 60f17eb3, which offers only 1 and never logs a sweep of account ids. That one already has the sweep's reader, so the refusal of
the rise protected it, and not of the entry. Three banks had three voters each and the hub four workers, all on four busy cores.

| Step | Result |
|---|---|
| 16 restarts under a feed, and 10 rounds | All published at the first attempt. The last had exactly the 28,089 loaded and 1,901 fed transfers. The slowest acknowledgment took 0.33 s. |
| One, two and three of four workers upgraded | Teams of the three old, the two new and the three new ones |
| A voter goes back under the hold | It serves. Ending the hold then names it, and the level rises once it is upgraded again. |
| The old build on a risen voter | It exits, naming the entry and both levels. A second such start changed no file. |
| Two sites at 2, and one at 1 | The round is at 1, and the next after that site's upgrade at 2. |
| Other jars put under the hub's only node | The status says so. The round is refused with that cause, but only after 64 attempts. |
| In a second cluster, a bank leaves under the hold | A payee's id there is in the payer's next backup. Eight seconds after the hold ends it is in none of the files. |

The new fields shifted the simulation's timing, and `anOfferThatEveryBankHasLostIsWithdrawn` failed. Without them it fails too, in 19 of 100 phases: a directive that was on its way reached a bank
after its restore, which cut the round again. No real connection outlasts a restore. With the banks down for a second first, none of the 100 fails.

## Thirty nights

`ThirtyNightsTest` has 2,000 accounts and 30,000 transfers at five banks, two rings, and a steady feed of single transfers at one bank. Two banks join, one leaves, one goes from one voter to three, every site takes a made-up
release, and the hub's site is destroyed. All thirty rounds were published, each with exactly the expected transfers and vertices, and both rings kept their ids. Its changes fall between rounds; the fault test has them within.
It took 168 and 254 s on four busy cores, so only `-Dnights=true` runs it. Its first version compared the rings' ranks, and passed without looking at an id.

## What is left

- Nothing checks that a change of format was given a level. Once 0.5 is released, the two-build run should be repeated against its archive for each release.
- Halfway through its upgrade a hub has three of five voters for a team, which may be too little for a full-size round.
- No message on a link has a second form yet, so the round's level gates nothing but refusals.

## Dropping the writers of levels 1 and 2

Release 0.7 offers levels 3 and 4. That took about 25 conditions on the level out of the source, with `LevelCheck` and the hub's list of watched flows, whose place in the messages stays, empty.
The ledger's tests still need old entries to read, so they now make them themselves. Recorded logs alone would have lost the model tests that rise in the middle of a random history.

Two things broke. A backup of 0.5 was held at its own level, at which this build serves nothing, so it is now held at the oldest on offer. And a round that 0.4 had left running was refused for its level, which hid the step for its groups.

# The hub judged groups where the promises speak of accounts (Q6, Q9, Q15, K8)

**Found by** a tester of answers.

| How it showed | Cause | Fix |
|---|---|---|
| An id went to a cluster with none of its accounts (Q6) | Ids were matched before the banks refined, from one account a group | They are matched afterwards, on exact overlaps, and sent in `cluster-ids` |
| Twenty tight webs were lost, at 11.5 times `central` (Q15) | The hub sees no weight inside a group, so a small web looked loose | A bank leaves a region ungrouped if groups would hide over a quarter of its weight |
| A sound round was refused for a false reason (Q9) | The reason counted groups as vertices | It counts accounts, and says when to use smaller groups |

**What failed.** The rule for webs first caught stretches of chains too. With only some of a chain grouped, a round had 37 times `central`'s conductance in an existing test. The rule now
asks for more than two inner neighbours an account.

**Mixed groups (K8).** Sparse communities with no home bank got mixed groups, and were published at 0.8 of their grain. Between groups the hub's clusters were not weak, so its test passed.
The first fix only refused: each bank told the hub how many accounts refinement took out of their group's cluster. The round was refused if that was over 0.2 of what random groups would misplace. The script's graph has 0.42, and eight
hard graphs of 100,000 accounts 0.01 to 0.16. It was also refused if no draft passed the hub's [bar](one-draft-is-unstable.md).

| Tried on 1,502 rounds of small hard graphs | Refused | Published, and broke a bound that `central` kept |
|---|--:|--:|
| Before | 174 | 104 |
| The test for strays | 298 | 65 |
| Eight turns of refinement between the banks, and no test | 7 | 165 |
| Both, without the test for weak clusters | 296 | 57 |

Eight turns do mend the script's graph (Rand index 0.9 for 0.5), but they would need the test all the same, and cost seven more trips. We had expected the gain in the banks' sums to tell mixed groups, with no new message.
At the same rate of refusals it caught 28 breaks, and the strays 48. What is left to gain after refinement was no better than they, nor was the test for weak clusters on accounts.

That doubled the refusals, to 173 of 701 rounds, and two in three of the new ones would have kept the bounds. Fused communities were still published, since no account strays from those.

## Mending in place of refusing

There were three causes.

1. A share has a bank's own payments only, too few for votes from random seeds. Regions now come from a sketch, as at the hub.
2. A bank refined without the payments that its accounts receive, which is why the eight turns above gained so little. Now the payers' banks send those, summed by cluster (`Pulls`).
3. Impure groups cost a fine partition more merit and grain than a fused one. The hub had the true one among its reserves, and passed it over. It now takes one whose clusters are all clear.

| On 288 tuning rounds, with no refusal | Broke a bound that `central` kept |
|---|--:|
| Before | 39 |
| Of those, after refining on the whole graph, as a limit for the turns | 16 |
| Of those, with the sketch alone | 17 |
| Of those, with the sketch and turns | 9 |

The third fix left none of five breaks among the 27 rounds of a larger set that it touches; one of them is now refused.

**The verdict** is on accounts. Banks sum their votes under the final labels, and the hub counts the weak clusters from those sums. It refuses only if many accounts strayed too, since weak clusters alone
mostly mean that k is too high. The solver's own two refusals for groups are gone.

On 549 of those 701 rounds, as many as there was time for, refusals fell from 138 to 34, and published rounds that break a bound from 45 to 37. Breaks against `central` rose from 11 to 13.
These figures include the change to [the contest](halves-of-noise.md).

**What failed.**

- On the hub's first totals, the turns drained one half of a town into the other. The hub now adds up fresh ones in each turn.
- On sparse graphs, neighbours at two banks swapped clusters for ever: 15% moved in the last turn. A third of the accounts now rest in each.
- Thirty turns mended no more than twelve. Cells of the sketch with no votes after them, or no merging, left 22 breaks for 17.
- A turn in every round cost sound graphs 40% more bytes for nothing. The first now needs 3% of the accounts to have moved.

**On one sparse graph this was a regression.** A check of the tests ran 30 seeds of it. All 30 had been refused; now 12 were, 11 were published rightly, and 7 broke the grain (0.86 to 0.93).

**Cost.** One more round trip between banks and hub in every round, and with groups another, and four one-way trips a turn. Banks also sketch their share. At 100,000 accounts and G = 8, `density-1` takes 6.4 bytes a vertex for 6.3, `mixing-40` 12.4 for 8.2,
and `hashed-banks` 30.7 for 21.4, whose Rand index rises from 0.95 to 0.99. A payee's bank learns which clusters pay its accounts.

## Choosing on accounts

We had taken those seven for blurred partitions. They were sharp: the hub had fused two towns and given the spare label to a pair, and the test for weak clusters passed over pairs. The true partition was among
the hub's reserves, with less merit between groups and more on accounts.

So the banks now refine the hub's finest reserve too, and it chooses on their sums (`Trials`, `Finalists`). That replaces the third fix above, which guessed from the groups. Pairs count as weak clusters,
and a round is refused if the rival loses although it may be right.

| | Refused | Any bound broken | One that `central` kept | Grain | Bytes a vertex |
|---|--:|--:|--:|--:|--:|
| 724 untuned rounds, before | 41 | 42 | 28 | 22 | 30 |
| After | 47 | 36 | 22 | 15 | 40 |
| The sparse graph's 30 seeds, after | 17 | 0 | 0 | 0 | 40 |

Breaks against `central` (7) and the regularized run (6) did not move. The three changes were not swept apart.

**What failed**, on about 1,200 tuning rounds with a contest, with refinement on the whole graph in place of the turns:

- Choosing by merit, by grain, by their product, by the hub's bar or by a fitted sum of them broke about as many rounds as it mended, or more. Pieces of one community raise the grain too, and cut more than `central`'s pairs.
- The separation of neighbouring clusters, on accounts, did not tell the 61 rivals that would have mended a round from the 182 that would have broken one.
- A second rival took two thirds more trials, and mended one more round.
- Nine turns by votes before those by money left 34 breaks for 35, on 311 hard rounds.
- Going on without groups was not tried: it would show the hub what the user chose to keep from it.

**Still open.** Close towns with wide amounts. The reserve parts only some of them, so it has weak clusters, and looks like pieces of one. All 16 rounds on such towns had broken the grain; 6 still do, and 10 are refused.
Of 122 tuning rounds that the verdict refused, 26 would have broken a bound that `central` kept, and we saw no signal that parts them.

**Cost.** The bytes above. With groups, the choice takes three more one-way trips, and a rival its own turns.

**Tests.** `MixedGroupsTest`, `GhostPullsTest`, `RivalDraftsTest` for ids and webs, and `GroupsTest`. Q9 has only its script.

## The rival that lost for its weak clusters

In a new sweep, the commonest break that `central` did not share was a fused partition whose rival was far finer and kept every bound. Wide amounts leave even the true towns a few weak clusters, so the rival neither won nor raised doubt.
The fused partition has weak clusters too, in its spare labels. The hub now compares the two counts (`Finalists.mayPartFused`). Such a rival wins where that is safe, and otherwise the round is refused.

| First nights, on seeds drawn after the rule was fixed | Published rightly | Any bound broken | One that `central` kept | Refused | Of those, sound |
|---|--:|--:|--:|--:|--:|
| 1,500 random hard graphs, before | 1,359 | 83 | 52 | 58 | 39 |
| After | 1,356 | 68 | 38 | 76 | 51 |
| 40 of close towns with wide amounts, before | 4 | 16 | 15 | 20 | 0 |
| After | 5 | 1 | 1 | 34 | 0 |

So the change turns wrong answers into refusals, and adds no right ones on balance. An earlier 1,500 gave 83 to 67 breaks and 54 to 79 refusals, and an earlier 40 gave 27 to 5 breaks.
The generator was written anew, so these figures do not compare with those above. Each round was run with either partition, and the rule was applied to the logs. A run of the code, with the
rule of the second attempt below, gave the same counts on the 45 rounds that it changed. Later nights were not swept.

**What failed.**

- Letting every such rival win. On 1,040 tuning rounds, breaks of the grain fell from 23 to 10, but those against `central` rose from 3 to 8, up to 4.1 times. `central` often fuses the same towns, and its pairs cut less than any town.
- Letting it win with a third as many weak clusters, whatever its merit. That published 17 of 40 close towns rightly for 5, but broke `central`'s bound, at 2.58 times, in an existing test whose round had been refused.

**Still open.** Of the 68, `central` breaks the same bounds in 30. The others include rounds with no rival, and rivals with as many weak clusters as the fused partition.

**Tests.** In `MixedGroupsTest`: `fewCloseTowns…` and `oneWeakCluster…`; `sixCloseTowns…` shows what is left.

## Groups cut at random from a fused region

The figures above came from an older solver, and partly from logs. So we ran the code of 6d0052ba, on a generator written anew: [the result](../groups.md#why-they-were-removed). It does not compare with the earlier sweeps. The sweep
was a scratch program, with the hub's two classes for trials and the verdict patched to log. A refused round was run again with the verdict off, to see whether it was sound.

**The common cause.** Of the 50 first nights that break a bound, 30 keep all without groups. Of those, 18 are on close or nested towns, and 20 break the grain. A bank's votes fuse close towns into one region, and `Groups.cut` deals
that region's accounts to groups in the order of their pseudonyms. On 26 tuning graphs, mostly ones that broke or were refused, two accounts of a group shared a town only 51% of the time. The hub then has no true partition to offer, or a blurred one that loses on
merit. It already judges its two finalists on accounts, so we tried to mend the groups.

**The attempt.** Each bank made a second, whitened sketch, and halved each region up to four times across the direction in which its rows vary most. A prototype that halved down to single groups raised the 51% to 62%, and to 66% with 16
eigenvectors of the share in place of the sketch. We also tried letting a finer rival win within 1.8 times the other's conductances, for 1.3.

| First nights | Refused | Of those, sound | Any bound broken |
|---|--:|--:|--:|
| 582 tuning rounds, before | 52 | 38 | 38 |
| Halved regions, in a version that still counted lone accounts | 45 | 34 | 31 |
| The wider win alone, applied to the logs | 50 | 36 | 35 |
| 1,000 fresh rounds, before | 91 | 57 | 50 |
| Halved regions | 86 | 58 | 50 |
| The wider win alone | 97 | 61 | 51 |
| Both | 90 | 63 | 55 |
| 60 fresh rounds on close towns with wide amounts, before | 51 | 0 | 1 |
| Halved regions | 22 | 0 | 5 |

For the wider win, only the 27 and 28 fresh rounds that it could change were run again.

**Neither was kept**, since breaks did not fall on fresh seeds. Halving made 26 of the 1,000 rounds right and spoilt 21. On close towns with wide amounts it published 33 rightly for 8, but its five breaks there were all against `central`,
at up to 4.4 times. It changed no label without groups on the three graphs of 100,000 accounts, and took no more bytes with them.

**Left to try.** Purer groups do give the hub better rivals: with the prototype, several fused tuning rounds had a sound rival that lost. A second solve on groups that are cut from the refined clusters was not tried; it needs a second upload under the bound on traffic.

**Tests.** `oneWeakCluster…` had passed on one seed of three, whose rival no longer has a weak cluster. It now asks for each of four, and three of those rivals have one. The other two seeds are in `closeTownsWithWideAmountsArePublished`, a known bug:
both are published without groups, and in one the losing rival keeps every bound. `faintTownsThatTheBanksFindArePublished` shows the refusal of a round that is sound as it stands, which `theBanksFindFaintTowns` proves.

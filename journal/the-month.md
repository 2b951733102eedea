# The month

The full size is the easy case: equal banks, and 15% of pairs between them. The month has 40 transfers an account in 17.5 pairs, all with ids, of which 85% cross banks.
One bank has a quarter of the accounts, and five merchants at the smallest take a quarter of the payments.

## Making it

`feed --month` keeps no table of pairs. 54% of payments pick one of six regular pairs an account by its number, which seeds the draw of both ends. 21% draw a new pair, and the rest pay a merchant.
At 100,000 accounts that gives 17.4 pairs an account, of which 85.7% cross. A day's rows follow from its date, so any thirty in a row look alike.

A ledger erases days, and forgets ids, only by running time. So these runs moved the clocks with the fault agent. `--window-days 29` holds thirty booking days.

## Three small sizes

One node a site, at 179b3bfb or just after, once each, on eight cores that were shared with other work. Wall times mean little. Day 30 is the first round.

| Accounts | 0.4 million | 1.5 million | 3 million |
|---|--:|--:|--:|
| Day 30: seconds; CPU seconds | 22; 152 | 94; 551 | 145; 613 |
| Day 31: likewise | 14; 89 | 33; 201 | Not run |
| Bytes an account, days 30 to 32 | 34.0, 34.8, 34.9 | 36.9, 37.5, 37.6 | 38.2 |
| Repairs | 0 | 0 | 0 |
| Adjusted Rand index; all rings were found | 0.995 | 0.996 | 0.996 |
| The largest bank's data, MB | About 280 | 744 | 1,678 |
| Its temporary files, MB | 35 | 123 | 254 |
| The hub's, MB | 25 | 102 | 210 |

The smallest run's clocks did not move, so nothing expired there. At 1.5 million the cuts held 60.28 million transfers on all three days.

- **Traffic** is above the aim of 28 bytes an account, and rises slowly with size.
- **Live heap**, by forced collections at 1.5 million, was 201 MB at the largest bank and 416 at the hub, where about 120 and 150 are estimated. How much of the rest is fixed was not measured.
  The merchants' bank held 200 MB, in `align`, with a quarter of the largest one's pairs. No estimate has that.
- **Loading** costs 4.6 to 5.6 CPU µs a row at the largest bank, about 6 at the merchants', and 1.2 in the feeder. In a cold run, request threads took 2.0, the one applying thread 1.0, and saving and merging ids 0.6.
  By projection a quarter of the month, 1.56 billion rows with mirrors, takes at least 38 minutes on four cores.

## On machines: 10, 30 and 80 million accounts

**The question** was what gives way first, and whether `plan` is right. Each size had twelve machines of four cores, 16 GiB and 25.6 GB of free disk: one voter a bank, which also ran its feeder, and a hub of one voter and two workers.
Links were shaped as at full size, and k was 2,000. Banks kept the ids of four days. By `plan` a quarter of the month did not fit those disks, so a fifth was run, with temporary files on a second disk.

**The heap of the hub rank that holds the merchants gives way first.** At 80 million two rounds were refused, after about 200 s each, while the other ranks needed 4.4 GB. The refusal asked for twelve more workers, which cannot divide a row.
Histograms and stacks showed 7 GB of arrays made in `rows`, and the flood and the tiles each decoding a merchant's whole row. Freeing the writers' scratch (4fb7f68e) let the third round through, **with the heap still full**.

| Accounts | 10 million | 30 million | 80 million |
|---|--:|--:|--:|
| Commit | c4cff16e, at level 3 | a122d068 | a122d068; the hub at 4fb7f68e |
| Loading the largest bank, minutes | 5 | 8 | 43 |
| Days 30, 31 and 32, seconds | 67, 51, 55 | 120, 95, 90 | 443, with four workers; the later days were not run |
| Their CPU seconds | 1,100, 760, 740 | 2,100, 1,700, 1,600 | 5,900 |
| Bytes an account | 42.3, 43.3, 43.3 | 41.8, 42.6, 42.7 | 43.7 |
| Repairs | 0 | 0 | 0 |
| Adjusted Rand index; all 200 rings were found | 0.996 | 0.996 | 0.996 |
| The largest bank's data in GiB: planned; measured | 1.8; 2.1 | 5.3; 7.2, with its tiles | 14; 14.5, and 2 to 4 of tiles |
| Its temporary files on disk, likewise | 0.7; 0.4 | 2.0; 0.8 | 5.4; 3.1 |
| Its heap at a stage's end, likewise | 0.7; 3.8 | 2.0; 2.6 | 5.0; 5.5 |
| A hub rank's heap in GiB: planned; the leader's; the merchants' | 1.0; 1.4; 3.6 | 3.3; 2.0; 8.3 | 8.7; 4.3; **11.9** |

`plan` was for a hub of one machine, and these had three. The heaps include garbage.
At 80 million the cuts were exact. `score` refuses a cut from which days have expired, so after day 32 I checked only that each cut held 30/32 of what was fed, to 0.01%, and scored the labels without that check.

What else gave way, in order:

1. **The merchants' bank is the last to pass its sample.** Its `measure` costs six to eight times the usual CPU. At 80 million it ended at 159 s, and the largest bank's at 144.
2. **The largest bank's disk.** It fell to 2.3 GB free during the load. With 6.7 GB free, its voter finished preparing one half four times in a row without ever counting it as ready, and two workers' copies failed. Too little disk is my guess at the cause.
3. **Four workers made that bank slower.** Two of them had no district, and read the whole ledger through the one voter for 180 s, where the voter alone takes 38.
   After that their resistances took 21 s and not 35, and `measure` 14 and not 23. Their heaps were no smaller, at up to 5.2 GiB. Eight workers were not run, and neither were prepared ones.
4. **Traffic** is 43 bytes an account, against an aim of 28.
5. At 30 million the hub's `regions` took 15 s, and at 80 million 38. The full size needs 6.

**Groups failed in both larger runs**, so the month has no figure for them. The hub deletes a file whose time is far from its own clock, and the fault agent had moved that clock by 30 days, but not the files' times.
The smallest run stayed at level 3 because eight workers were listed and never started. That holds a new site, and with it the hub, at the old level.

## Planning

`plan` turns a workload into a ledger's counts, and gives those to `BankNeeds`, `HubNeeds` and `Lineup`, which admit rounds. It adds workers until a team exists with one machine down.

I first counted the payers of mirrors among a bank's ids. The logged estimates fit only its own accounts and those that they pay.
The month also broke two guesses: that half of a bank's ids are its own, and that the banks know an account 2.3 times, where it was 6.1. A bank now samples its dictionary, and the hub takes its last clustering's vertices.

The constants were fitted to the two smaller runs, and held against the published full size. This is the run of 3 million, in GiB, as planned and as measured:

| | Data | Temporary | Memory, against both processes' resident peaks |
|---|--:|--:|--:|
| The largest bank | 1.43; 1.56 | 0.20; 0.24 | 1.55; 2.32 |
| A middling one | 0.71; 0.67 | 0.10; 0.10 | 1.36; 1.53 |
| The merchants' | 1.18; 1.17 | 0.07; 0.07 | 1.35; 2.06 |
| The hub | | 0.20; 0.20 | 1.46; 1.99 |

Disk is within 16%. **Memory is up to 34% low**, though those peaks include mapped files and heaps that nothing pressed.

The hub's rows then grew from 3.6 to 5 bytes an entry, and its estimate was scaled. Another run had two banks, 2 million accounts and three days of `--scattered` with ids.
The banks' data, temporary files and memory were within 19%. The hub's files were estimated 40% too high, and its memory 34%.

## Refusing for disk

Each node reports what temporary files could take, as of when its engine was last idle: a halted attempt's files would otherwise refuse the next.
A team is chosen among nodes that hold the estimate, and failing that three fifths of it. At a bank, heap that the round leaves counts as room.
The hub's first round takes the fewest vertices that the banks' counts allow. Below that, the refusal names what to free at which nodes.

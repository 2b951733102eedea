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

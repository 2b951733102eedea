# Tracing money across banks

A fraud reported at 10:00 used to wait for the night's round, stopped after three hops, and warned nobody. Over half of a mule's money moves on within an hour.
This entry is about how a trace travels and lasts. Which payments it follows is decided by `ledger.trace.Rule`.

## Who decides

| Option | Verdict |
|---|---|
| Through the hub, as flows go | It would learn each trace's path, and its outage would stop them all. |
| Every voter applies the rule in the log's thread | Nothing more to log, but each look reads the disk in front of the acknowledgments, and any change of the rule would need a level. |
| **The leader looks, and logs facts** | Chosen. The book only refuses repeats. A new leader looks at every armed account again, newest trace first, so nothing has to be handed over. |

Only the last was built. A hop costs three entries: the notice came, it matched, and these payments were followed. Each entry has all that is pending.
Applying a start takes 16 µs. A full book has 100,000 items in 68 MB; its checkpoint holds the log for 5 to 14 ms, and writes its 34 MB in 0.3 s afterwards. That is why traces are immutable.

## Naming a payment

Rows may have no id, and the two banks may have other clocks, other days, or only sums by day.

| Option | Verdict |
|---|---|
| The row's id | Not always there, and it often holds a date. |
| One long keyed hash of payer and amount | Breaks on sums by day. A bank that knows the payer can try all amounts, so it is the amount. |
| The payer's 32-bit tag | The same in every trace, and easy to invert. |
| **24 bits for the payer, and 8 each for day, second and amount** | Chosen. The receiver ranks that pair's few mirrors by which parts fit. |

The danger is a late mirror, for which another payment of the pair stands in. So yesterday's equal payment never fits, nor an undated sum of another amount, which the first version took.
A notice also counts the pair's equal payments earlier that day, which would pass for the same row on another clock. What remains is about one in 100 for each other payment of that day. The alert then has the right account and the wrong row.

**Wrong guess: that a payment keeps its key.** Trying real processes as a bank's feed would showed otherwise:

| What happened | Was | Now |
|---|---|---|
| A followed row is corrected, or its time expires | A second alert | `Rereading` finds each logged payment in its present form. |
| The money is returned | The next rent was followed. | What is not found is `reversed`, and is no money. |
| The payer's bank has sums, the payee's has times | The day's last row stood for the sum. It was 3 of 5,003, and the trace ended. | The alert is for the day's sum. |
| The other way round | A second part waited for ever. | A sum takes any number of notices. |
| Corrected before its mirror, or two clocks around midnight | No alert | The same second fits with any amount, and so do the last five minutes of the day before. |

## Once, and never lost

Signals would not do: a later one displaces an earlier one, and release 0.6 fails on an unknown kind. A *post* is a new packet, sent only to a leader that invites it by a byte in the body of its `State`, which 0.6 never reads.

- **A restored receiver** has lost alerts that it had acknowledged. So senders keep delivered notices for 14 days, and a receipt may move backwards.
- **A restored sender** uses sequence numbers again, for other notices. The id of the last notice fails too, if it makes the same ones in another order. So a receipt names a hash of the whole history, and an unknown one means "send all".
  A notice's id, a trace's id and an alert's id all follow from the bank's secret and the content, so what is made again is recognized.
- **A case system** has polled past numbers that the restored bank would give again. So numbers leap to the clock's milliseconds after an overrule, a loss or a start from a copy.
- **Expiry** goes by the leader's stopwatch, so no wrong date erases anything.

A wrong guess: that a line loses nothing, so one receipt on each new line is enough. The test of a real restore showed otherwise. The restored bank's term is low, and its peer ignores it for 30 s, while it has long had its line and spoken.
Now both ends greet. `ExchangeTest` has that deafness among its faults, and runs no timer. Those 30 s still delay the alerts that come again after a restore.

The first design had the same receipt from a bank that takes no part, to hide that. It would then be told of suspects for nothing, and no trace could say where it ended. Now the receipt says so, and notices stay at home.

After a round's commit, banks open no sessions with each other until the hub ends it. So a leader that was elected then, with the hub down, stopped its traces. It now opens them once the hub has been silent for 13 s.

## Traffic

A notice takes 40 to 50 bytes, and with a parcel and receipt of its own about 160. What leaves during a round is metered like all else. What leaves between rounds is logged, and the next count begins with it.
A bank may send half its share of the bound, which is 64 KiB on the smallest graph and 2.5 GB at full size. At first the allowance also began again each day, so that no trace waited for a round. But three small banks at their limit filled half the bound with some 950 traces, so a second such day would have had the round refused. Now only a round renews it.

A full book first dropped its stalest traces at any age, so busy peers could flush alerts within a day. Now it keeps them for the week in which they are armed, and takes nothing new meanwhile. Only growth to 150,000 items overrides that.

## Measured

Nine banks of three voters and a hub of one ran on eight cores of a machine at a load of 100 to 140, with `--wan`. The ledgers had 100,000 accounts and a million rows.
Each chain had five payments between random banks, all saved beforehand. Three reports a second were sent, and timed from the request until a client that polled every 0.2 s had the fifth alert. Each case ran once, and the first four before the pause below.

| Case | Traces | Median | 99th percentile | Worst |
|---|--:|--:|--:|--:|
| Nothing else, on cold JVMs | 60 | 0.8 s | | 2.6 s |
| 3,000 rows a second, and rounds without a pause | 120 | 1.4 s | 2.4 s | 2.5 s |
| The same, with two leaders killed | 240 | 1.2 s | 4.1 s | 5.2 s |
| 16 clients starting at one bank, twice | 2,000 | 1.6 s | 2.5 s | 2.9 s |
| **With the pause**, at a load of 250 to 300: feed, rounds, and six leaders killed | 300 | 2.5 s | 9.8 s | 11.2 s |
| The same, with only 16 clients starting at one bank | 1,000 | 2.3 s | 3.4 s | 3.7 s |

The 16 clients started 55, 61 and 56 a second, each with two audit lines and an entry. All 18,600 alerts came, and none twice. The limit is five one-way trips, about 0.4 s.

**What acknowledgments pay.** Two banks of three voters took 14,000 rows a second, by turns with and without 20 traces a second, three times each for 20 s.
Once warm, the median reply went from 11–12 to 12–17 ms, and the 99th percentile from 22–51 to 28–61 ms. But a trace cost each bank's voters 80 ms of CPU, spread over many small entries.
A pause of 40 ms between the leader's steps cut that to 25 ms, and adds about 0.1 s a hop. The machine was then too busy to compare replies again.

Not shown: full-size ledgers.

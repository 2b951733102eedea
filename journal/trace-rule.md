# The rule of traces

**The problem.** A bank hears that a payment is in a trace, and at which hop. From its own rows alone it must choose the payments that carry that money on. Errors compound: 90% recall over six hops needs about 97% at each, and each wrong alert starts a chain of its own.

Figures are recall/precision of alerted accounts, in percent. The reported payee counts for nothing, nor does a merchant at which the money did leave. Any other merchant is a wrong alert. The rule is asked again at each later payment, and cannot take an alert back.

## Options

**Next out** followed unusual payments until 85% had gone. A prototype, with a generator of its own, reached 74/82 on quick chains and 31/66 on evasive ones, not counting merchants. FIFO (37/67) and haircut (63/75) did worse, although they were given balances. Next out is in the commit "Keep rows' times of day, and find an account's payments". An honest payment uses up its budget, pooled money outlasts it, and after a cash withdrawal it follows whatever comes next.

**Stories**, which we chose, weighs every choice of later payments. One side is a broad belief about mules: how long they wait, how they split, what they keep, and whether they pool other receipts. The other is the rate at which this account makes such a payment anyway, from its own statement. A beam of 48 stories gives each payment a chance, and it is followed from 0.35. So a coffee does not hide a mule, five parts that add up convince together, and a business needs stronger evidence than a dormant account. There is no floor in money, so any currency works.

## Tuning

Two generators were used: `lab/scams`, and the prototype's, which has 13 payments an account a day. Five shapes of ours were set aside. These runs see all rows at once:

| Step | Ours, quick | Ours, slow | Prototype's, quick | Prototype's, evasive |
|---|--:|--:|--:|--:|
| First beliefs, from a chance of 0.4 | 97/93 | 23/93 | 97/86 | 9/92 |
| A payee that was paid once is hardly a habit | 97/93 | 31/94 | 97/86 | 14/93 |
| 35% of mules are slow, and not 20% | 97/92 | 34/94 | 97/85 | 16/93 |
| More old payees, and parts at the mule's own pace | 96/93 | 43/97 | 97/85 | 22/91 |
| … from 0.3 | 98/92 | 48/92 | 98/83 | 26/89 |
| … from 0.2 | 99/90 | 54/89 | 99/80 | 31/82 |
| Final: from 0.35, with 40% slow, and tiny parts rarer | 97/92 | 46/96 | 98/85 | 24/91 |

Tiny parts were made rarer after a hand-made case followed a daily grocer who was paid five minutes before the mule's first part.

**Wrong guess: that the first precision, 62%, was the rule's.** That run had 1,200 reports among 20,000 accounts, so most accounts were mules of some other chain, and the rule found them. With 360 among 50,000 it was 92%. Crews that share mules do look like that: a world as crowded gave only 89/80 at a threshold of 0.8. In that first run, next out scored 72/67, and stories 98/62.

## The last score

A new seed, 50,000 accounts, 30 reports of each shape, an hour after the payment. Nothing was changed in `follow` afterwards.

| | With times | Days only, all rows at once | No rows before the scams |
|---|--:|--:|--:|
| Line | 100/89 | 100/98 | 100/78 |
| Split | 99/93 | 70/96 | 100/72 |
| Merge | 100/97 | 80/97 | 100/87 |
| Pooled | 99/98 | 83/97 | 96/77 |
| Reused | 100/95 | 94/80 | 100/77 |
| Peel, set aside | 97/95 | 90/94 | 97/74 |
| Smurf, set aside | 100/95 | 92/97 | 100/87 |
| Sloppy, set aside | 100/94 | 89/92 | 100/82 |
| Front, set aside | 98/96 | 50/93 | 100/82 |
| **All quick** | **99/95** | 79/95 | 99/79 |
| Slow | 52/87 | 19/87 | 56/75 |
| Drip, set aside | 9/83 | 6/86 | 3/75 |
| Wrong alerts for a false report | 0.5 | 0.2 | 1.9 |

The column for days is somewhat kind, since its statements have the receipts within a bank that a ledger's lack.

**On real processes.** `crosscut bench traces --seed 11` has nine banks of one voter each, slow links, 20,000 accounts and 120 reports. Quick chains scored **99.4/92.2** over 1,016 mules, slow ones 29/94, and drips 9/71. An alert came a median of 0.8 s after the report, and at most 5.4 s, with no round, feed or fault. A run after the [changes to matching](traces.md#naming-a-payment) gave 99.4/92.2 again, 29/90 and 8/69.

**A second generator**, written apart from ours, had 24,000 accounts with about a payment a day, at four banks' real processes. Its 125 quick chains (lines, splits, merges, reused mules and cycles) scored 99.8/98, and 75 of them 99/93 when started from the first mule's account. Forty false reports brought four further alerts.
It also found that an account with 600 victims passed for a merchant, though all had reported it. If a tenth of such an account's like receipts are in traces, its unusual payments are now followed.

## What is not shown

All payments are made up, and the same hand wrote our generator and the beliefs. A mule who drips money out over days, in amounts like the account's own, is not found. One hop's pace says much about the next, but no time may cross a link. 

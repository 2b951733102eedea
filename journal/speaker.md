# Who hashes the names, and rows at coding

**Problem.** A share's vertices were sorted by the round's hashes, so that a row was its vertex. No pair could be sorted before the request, and every rank hashed and aligned all names.
[The divided bank](divided-bank.md) needs an order that lasts, and pseudonyms that do not.

Figures are warm CPU seconds on a crowded machine, good to a fifth. The bank has 4.2 million accounts, 1.9 million ghosts and 63 million pairs, and the other sites' messages were replayed.
Full size has 10.5 times its accounts and pairs, and 17 times its ids. Scaling ignores the cache, and real machines have taken about twice such figures.

## Who hashes and aligns

| Option | Sent to a range at full size | Verdict |
|---|--:|---|
| The design: the leader's *speaker* knows the layout, tells seats, and makes every swap with the peers | 570 MB, and 116 for ghosts' labels | It must follow newcomers, and rounds that make their own layout. Each swap takes two more hops, as bare arrays. Not built. |
| The speaker knows only the ledger's ids, and tells their order once (de303990 to 8d2aed87) | 390 MB | Built, run at full size, and removed |
| **Each range does all of it, beside its fold** (5b637155) | Nothing | About 20 CPU s more at each range |

**I first chose the speaker, to spare the ranges. That was wrong.** I had taken their cores for full, but they ran at 1.5 cores in the fold and 2.4 after it. And it put nine more machines on the critical path, each with a search for flows and the relaying of 0.8 GB of names.

| At full size, in seconds: half of the machines, and the last | Fold | Alignment | Seats | Resistances |
|---|--:|--:|--:|--:|
| Speaker; cold engines, and one leader's host withheld half its cores | 10, 14 | 71, 72 | 77, **98** | 32, 42 |
| Speaker; warm | 9, 12 | 26, 27 | 32, 40 | 29, 36 |
| Ranges, on all threads; cold, and three of 18 were not prepared | 17.5 | | | 38 |

Even on sound hosts the ranges waited for their seats. With the names at the ranges a starved leader cannot hold the alignment up, and the flows begin at the request. **On sound hosts that one round showed no gain**, and it was not run to its end.
One range's disk stayed idle until second 14, since the names' loops held the pool's threads. They now get half. That last change has not been timed.

Both ranges send the same messages, so a survivor has nothing to repeat. Each vouches for the bank's vertices, and the leader takes the higher count, not the sum.

| Stage | Where | CPU s | Scaled | Waits for |
|---|---|--:|--:|---|
| Hashing and sorting | Each range | 0.7 | 12 | The peers' keys |
| Mirrors and alignment | Each range | 0.6 | 8 | The fold, and the slowest peer |
| Seats | Each range | 0.2 | 3.5 | |
| Half of the roster | Each range | 0.18 | 2 | |

The whole dictionary is sorted before anyone knows which accounts have pairs, and filtered afterwards.
The ranges first wait for the seats at the swap of supports. None of this work stands, since the order is that of keys which are new in every round. It could, if each greeting also gave the next round's key. That was not tried.

## What would have linked two rounds

- **The coins.** They followed from the seed and the vertices, which used to change with the key. On a lasting layout two rounds drew the same sample, 31,445 edges of 31,445, which maps one night's pseudonyms to the other's.
  They are now mixed with the round's key. `LastingLayoutTest` fails without that.
- **Spare vertices and empty pieces** have no row and no block, so the hub does not see how full a layout is.
- **An account that only peers pay** has a row in the last block, even if the layout has a vertex for it from an earlier day. Otherwise its row would say that it once had pairs here.

The same test shows that every message is the same whether the tiles were prepared early, late or never, and on one range or two. The hub does see blocks that last, as it did with [kept blocks](kept-blocks.md).

## Pages

A tile's vertices have one stretch of rows, in another order. So the thread that ends the last tile of a page codes it, and the barrier after every 2 million rows is gone. Only the page on the border between the districts travels.

After the fit, the far weights now have a pass of their own, since the hub writes no row before it has them. The near edges, about 45% of that coding, follow and leave as they are made. Telling the two apart adds a tenth to all coding, which cells listed with no branch on their rows win back.
The bytes are the same. By one range's profile at full size, the weights leave about 1.5 s sooner. That was not timed.

## The roster

At first both ranges coded all of it with their seats, so that a survivor had every page. Each now codes its half. The packed pseudonyms stay, so a survivor can code the rest.
Rows must then be looked up again, and **a range's CPU did not fall**: 0.39 s before, and 0.21 and 0.18 now. But the seats are ready in half the time.

## Cheaper names

Names and alignment ended at 33 s at full size, and the first pairs left at 44. The aim was to make the alignment stand, or far cheaper.

A bank of 7.4 million ids was replayed, from its names to the end of both swaps. These are ns an id on a crowded machine, from single profiles. All pseudonyms and the roster are the same as before.

| | Before | After | By what |
|---|--:|--:|---|
| Decoding and hashing | 110 | 63 | 512 names take each round of SipHash together, in a loop that the JIT vectorizes |
| Sorting the bins | 40 | 20 | One pass into cells, which moves all three columns |
| Mirrors | 70 | 56 | Bits by line, and no adding up without a reversal |
| Coding supports and classes | 25 | 15 | Plain columns, from level 4. The tape that was decoded had the old form. |

All of it, with the whole roster, in CPU seconds of three warm runs side by side:

| | Before | After |
|---|---|---|
| That bank, with 6 million accounts | 4.2, 4.2, 4.0 | 3.5, 3.7, 3.4 |
| `--free-choice 0.85`, with 1.2 million among 8.3 million ids | 4.7, 4.7, 4.7 | 4.2, 4.0, 3.7 |

**That is a sixth, and not "far cheaper".** Three things that the replay cannot show should matter more.

- **The dictionary went through the node and its pipe**, six times a bank, or 43 GB a round. An engine now reads each page from its voter's file.
- **A gateway passed some 13,000 short messages** for slices and pieces, half of them ahead of the first pairs. They now go in bundles, about 600.
- The roster is coded beside the resistances, and no longer between the two halves of a swap.

At full size (39b0f6ee) a range spent 20 CPU seconds on all this: 4.7 on mirrors, 3 each on hashing and sorting, 2.6 on seats, 2.3 on alignment, and 1.8 each on the roster and the swaps. Half of the ranges had their seats at second 25, for 32.
One that lost a quarter of its cores had them at 36, and **the first pairs still left at 44**. So they did at a122d068, with the roster moved.

The guess from mirrors held all sums of one payee at once, which for the month's merchants was 200 MB at 1.5 million accounts. It now goes by pair, in bounded batches.

| Not built | What it would gain, by that profile |
|---|---|
| A lasting hash of each name, stored | The hashing, less 1.2 GB of reading. The order must still be fresh, or the hub could follow a ghost's place from night to night, so the sort, the seats and the roster stay. |
| The next round's key in each greeting, and rolls prepared under it | Two fifths. But a retried or refused round has another number, and a round soon after the last would have nothing. |
| Each range sorts half of the peers' ghosts | 3.5 CPU s at a range, for 2.3 of sending. It would pay with more ranges, where **every range still holds and hashes all ids**, 30 bytes each. |
| Inner pairs that wait for no peer | Their rates count the peers' support, and a sample only grows. So they would be drawn too densely, and bytes are over their limit already. The same goes for sure pairs. |

## What was not worth it

- **Decoding names 32 at a time** before they are hashed, so that no read waits for two fresh writes. The hashing did not change, 0.67 s against 0.71, and the table of labels gained a twentieth.

## A test that rested on chance

`RingAnswersTest.idsOutlastRoundsThatDoNotListThem` tied each of a ring's six members equally to three towns. With new coins three fell into one town, which then rightly counted as having absorbed the ring. Two are now tied to each town.

# A bank's round on three voters, from a standing graph

**This is a design, chosen from prototypes. None of it is in the product yet.**

**Problem.** A full-size bank has 44 million accounts, 58 million ghosts and 667 million pairs. [One voter does all its work](where-the-time-goes.md), and its link carries nothing for 100 s.
Teams do not help, since each rank repeats the work by account and ships whole arrays. The aim for a round is 78 s, and the most 120. A fault may cost 60.

**The choice.** Each follower takes half of the accounts. The leader does all that needs names, and searches for flows. Pairs stand on disk as exact sums, in a private order that lasts.
Rates are fresh, and each half searches for slow modes alone. **That should take 100 to 120 s, if the hub and the close come down to 33. It misses the aim.** Only standing rates would come near it, and we have no sound guard that a real feed would pass.

## The trials

The prototypes are e23dc4a9, 7abd017f and 79187ce3, and `lab/src/test/divided.sh` there runs them. They use the product's ledger, sampler and coder. The bank is one of nine in `feed --scattered --days 28`, with 8.5 million accounts,
10.4 million ghosts and 128 million pairs, and its peers' answers are replayed. **Full size is 5.2 times that**, by simple proportion: caches and disks will be less kind.

Each range is a process on four cores of a quiet machine with 32, and they talk over TLS on loopback. Our real machines [pay about 20 ns a byte](streamed-bank.md#teams) for their network, so *with tunnel* both ends burn 8 ns a byte more.
A figure is one warm run unless two are given. Files were in the page cache. However many ranges drew it, a sample was the same, bit for bit.

### What stands: the numbering alone, or the pairs too

| CPU s, to sorted tiles | All tiles | A third of them |
|---|--:|--:|
| Today's `read`, `rows` and `tiles`, without finding blocks | 21.4 | |
| A standing numbering: read the whole ledger, and keep the range's pairs | 15.7 | 11.0 |
| **Standing sums, and a tail of 3.7% folded in** | **3.8** | **1.8** |

The ledger is sharded by payer's id, so every range would decode all of it. The fold gave exactly the round's own tiles, with one pair in 1,000 partly reversed in the tail. Its files took 10.8 bytes a pair.
Standing weights would be smaller, but a reversal must cancel exactly, and looking up even a few thousand pairs reads most of the ledger. Not built.

**Pseudonyms need not spend the standing order.** Rows change only within a block, so they can be shuffled while the sample is coded. That cost 6.3 and 6.1 CPU s against 6.3 and 5.2, and no bytes.
We had [thought](streamed-bank.md#choices) that all pairs must be sorted anew for it.

### What ranges exchange

Seconds from the fold to the passed sample, and the MB that the first range sends:

| Ranges | Seconds | With tunnel | MB |
|---|--:|--:|--:|
| *The sampler of 0.6, with one repair* | | | |
| One | 23.7, 26.1 | | |
| Three, whole arrays | 13.6 | 19.1 | 1,008 |
| Three, halos wherever the code allows | 13.2 | 19.6 | 881 |
| *With local mends, and no repair* | | | |
| One | 15.9 | | |
| Two, whole arrays | | 18.1 | 727 |
| **Two, slow modes by districts** | **9.7** | **11.8, 12.4** | **247** |
| Three, by districts | | 10.2 | 298 |
| The same, if the leader has two cores and a sixth of the tiles | | 11.3 | 406 |
| Six, by districts | | 9.1 | 522 |

**Halos were my wrong guess.** A third of the accounts has neighbours among three quarters of the others. More important, two thirds of all bytes belong to the search for slow modes: the contracted graph, and its filter's vectors.
With the tunnel, two ranges took 8.9 s for that search, and one took 4.2.

### Districts

A *district* is a range of blocks with their ghosts. It searches for slow modes on the pairs within it, and tells the others two numbers an account.
A pair between districts is rated by its ends' ways to their bulks. All else stays bank-wide: local resistances, prices, draw, fit **and measurement**.

| More edges than with one search, at 7abd017f | 2 districts | 6 | 12 |
|---|--:|--:|--:|
| The bank above | 0.2% | 1.8% | 2.1% |
| Half of all payments leave their community; 2 million accounts | 2.5% | 31% | 36% |
| `--free-choice 0.85`; 2 million | 3.5% | 11% | 12% |

So no more than two. Districts must end between blocks: on a small bank six cost 0.5% more edges that way, and 10% when cut anywhere. The timings above had twelve; on one process, that search cost what the whole one did.
An earlier study made each range a bank of its own. With three, that cost 6 to 31% more edges, and left the error between ranges unmeasured.

**Those districts broke ε, and no measurement noticed.** I had reasoned that leaving pairs out only raises resistances. With two forced on the sampler's tests, seven cases failed, and one cut kept 4e-7 of its weight. 79187ce3 mends two holes:

- The bulks may be weakly joined. The larger is now the bank's, and the other district's accounts add the resistance between the two.
- A small weak set that the border tears can be too small on each side for the search, while its members' local resistances still count the other half. An account whose local resistance in its district is several times the bank-wide one is now rated by the former.

| With `-Ddistricts=2`, and that factor (`-Dtorn`) | None | **8** | 2 |
|---|---|---|---|
| `WeakCutsTest` | Fails | Passes | Passes |
| `RandomConsortiumTest` | Passes | Passes | Passes |
| `SparsifierTest` | Passes | Passes | Keeps too many edges |
| `MergedErrorTest` | Not run | Not run | Passes |
| More edges: 420,000 accounts, half of whose payments leave their community | 2.6% | 4.8% | 25% |
| 8 million accounts, and 15% | | | 1.4% |

**So take 8.** It rests on those tests, and on no proof. If a harder test breaks it, use 2 where under a tenth of the inner pairs cross the border.
Elsewhere both followers would then fold all tiles and run one search, and divide the rest. That takes 10 s longer.

### Other options

| Option | A round, by the budget below | Verdict |
|---|--:|---|
| Roles alone: both followers do everything up to the fit, then one codes and one measures | 112 s | No exchange, and a ready spare. But each holds all pairs, and slower machines take it to 130. |
| A third range at the leader | 99 s | 0.8 s of 12 in the trial, and then flows and names would have to be divided too |
| Slow modes from the last preparation | 86 s | Sound while no weight has fallen since. One reversal of an older payment in an hour ends that, so only made-up feeds would gain. A new account would also keep all its pairs, which dates it. |
| The same, checked by a fresh search under the upload | No gain | The chain of computing is as long as the upload |
| Send the *sure* pairs first, which are heavy by the degrees alone | 99 s, or 90 if sending is hidden | They were 21% of the bytes, for 3.6% more in all; 1% of them would not have been drawn. It needs a third layer of pages. **Build it last.** |

## The design

### The layout

A *layout* gives each ledger id a vertex, and cuts the vertices into tiles and districts. It is private, and lasts about a day. One voter makes it in the background by today's `Payments`, `Blocks` and `Numbering`, stores it as files, and logs their names.

- A *piece* is a block's part of one tile, and is what the hub is told as a block. A large block is cut by a lasting keyed hash of the id, never by its order, which would show ages.
- Each piece, and each run of ghosts, ends in 5% of spare vertices. Vertices with no pair did not trouble the sampler in a trial with 3% of them.
- A *newcomer* has a positive sum at the cut, and no vertex. In the order of ids, each takes the next spare vertex in the piece of its lowest neighbour, or failing that in the next piece with room.
- A bank of under 20 million pairs has one range. Any other has two, each a district. Balance them by entries: halves of the accounts differed by a quarter in CPU.
- It is made anew when half of the spares are used, when its blocks [no longer do](kept-blocks.md#kept-blocks), and after a sweep of the dictionary or a change of members. The last two make it void.

A round with no valid layout, or with no spare left, makes one from its cut at each follower, as today. That adds about 50 s.

**What a bank sends follows from the cut, the layout, the round's key and what it hears.** It does not depend on the ranges, or on when anything was prepared. So voters need not prepare alike, and nothing that leaves knows of the tail.
Coins must be mixed with the round's key. The numbering no longer changes them, and the same sample twice would link pseudonyms.

### Standing tiles and the tail

These are a cache at each voter. A standing tile has the exact sum and count of each directed pair, of any sign, in the order of `Tile.order`. `Standing` in the prototype has a format and the fold; it lacks counts, and amounts that are not cents in 32 bits.
Its header names the layout, the log position and the bins that it holds.

The *tail* is one file of postings: position, bin, payer, payee, amount and tally. `Books.add` feeds it, through which every payment, reversal and correction passes. It is not synced. A restart cuts it back to the checkpoint, and the log's replay fills it again.

A preparation pins the ledger where it stands, with no entry in the log, and reads one district as the fresh read above does. Two kinds of sums go to the tail in place of the tiles: those of bins that can leave the window within two hours, and those with an end that has no vertex.
**So expiry subtracts nothing.** A fold adds the postings up to the cut whose bins the cut sees, weighs each direction, and joins the two.

If a tile has a bin that the cut does not see, another layout or a bad checksum, or the tail has a gap, the range is read from the ledger. That costs about 15 s. Both ways must write the same chunks, since `CrossBankBound` samples by chunk.

Each voter prepares hourly, and keeps the old files until the new are whole. That is about 170 CPU s, or 1.2% of a bank's cores. A district takes 3.6 GB. A follower keeps its own, and the other if the disk has room; the leader keeps what fits.

### Who does what

| Stage | Where | A range sends the other, MB at full size |
|---|---|---|
| Fold | Range | Which vertices have pairs, a bit each, and to the leader too: 6 |
| Hashes, rows, alignment, roster | Leader | |
| Degrees, local resistances | Range | `Degrees.parts`, 4 bytes a vertex: 212. `local`, 2 bytes: 106. `ofOwn` need not travel. |
| Slow modes | District | `toBulk` and `neighbours`, 4 bytes an account: 89. The weak sets. |
| Support, classes | Ranges compute, and the leader codes and swaps | Support, a byte a vertex: 53 |
| Prices | Range | A byte an account and sweep: 44 |
| Draw, top-up | Range | Kept edges between ranges, 8 bytes each: 105 |
| Bridges, fit | Range | Roots: 64. Pulls, twice a byte a vertex: 106. |
| Coding | Range, by pages | The edges of the one page that both have rows in |
| Measurement, mends | Passes by range, probes at both | `Diagonal` 212, `Stars` 106, `Noise` 44, findings 45 |
| Table of labels | Each follower takes half of its parts, while the hub solves | Lasting keys and earlier labels, 8 bytes a row: 176, not measured |
| Refinement, sums | Range, as today's ranks | Ghosts' guesses, and each turn's moves |
| Flows, rings' evidence | Leader, from its own ledger | |

That is 1.2 GB until the sample has passed. The leader sends each follower every vertex's seat (410 MB), and the peers' support and classes in the order of vertices (160 MB). No pair of the share travels.
A tile's part of an array should leave when the tile is done. The prototype waited for the whole pass, which is most of what the tunnel cost it.

### Faults

Both followers hold all arrays by vertex, so there is no replay and no log of messages. A round has three *steps*: rates, sample and close. Each ends in objects that stay in the heap.
If a range is lost, or has kept the other waiting for as long as that had computed in this step, the survivor runs the step again with both districts. Either may finish first, since they send the same bytes.

| Lost, at the worst moment | Done again | Cost by arithmetic, with 3 s to notice |
|---|---|--:|
| A follower, in the rates | The other district's fold and search; the rest alone | 45 s |
| In the sample | The same, and the draw, fit and measurement alone | 56 s |
| In the close | The other fold, and the refinement | 16 s |
| The leader | The new one does names and flows beside its range | 30 s |

Add 15 s where the survivor lacks the other district's tiles. **The second row then breaks the limit of 60.** No fault was tried.

### What this does not give

- **Workers gain little, and save no heap.** Six ranges were 1.3 times as fast as two. Beyond two, ranges need their own numbering of halos throughout the sampler. With eight, a range touched half of the accounts and a sixth of the ghosts, which would be 37% of the heap.
  They also need districts that cost weak graphs less. Try a second search on the contracted districts.
- **A weak set that lies in both districts** has its cut measured only as two halves. The merged error with districts was checked on small graphs alone, and their price where most pairs cross banks only before the mend.
- **Acknowledgments.** All three voters compute. The leader's work is given three threads, and followers no longer read the ledger or outgrow the page cache. Whether that keeps 25 ms was not measured.
- **The nodes' 2,800 CPU seconds** are probably no work of the round. At [4.5 and 1.7 ms a batch](small-batches.md), the live feed costs 2,600 in 606 s. They should shrink with the round.

## The time budget

Seconds at full size. Figures in italics are estimates, and the others are the trials' times 5.2.

| Stage | CPU s alone | One voter | Two, with tunnel | Two, if sending is hidden |
|---|--:|--:|--:|--:|
| The cut | | *1* | *1* | *1* |
| Fold | 21 | 6 | 3 | 3 |
| Degrees, local resistances | 16 | 4 | 6 | 3 |
| Slow modes | 79 | 22 | 15 | 14 |
| Support, classes, prices | 23 | 6 | 5 | 4 |
| Their two swaps with the peers | | *4* | *4* | *4* |
| Draw | 32 | 8 | 6 | 5 |
| **The first pairs leave** | | 51 | **40** | **34** |
| Top-up, bridges, fit | 39 | 10 | 9 | 7 |
| Coding | 33 | 9 | 4 | 4 |
| Measurement | 55 | 16 | 13 | 11 |
| **The sample has passed** | 298 | 86 | **66** | **56** |
| The last byte, 0.69 GB of pages later | | 79 | **68** | **62** |
| The hub and the close, which must be brought to this | | *33* | *33* | *33* |
| **The round** | | 119 | **101** | **95** |

**Real machines are a third slower.** In [a round at full size](the-close.md#at-full-size), one voter took 104 s from its tiles to the passed sample, where this table has 79. The last two columns then become 119 and 106, so hidden sending is needed.
The hub and the close took 95 s there, without the wait for flows.

Beside this the leader spends *32* CPU s on names, which must be done by second 25, and [120 to 150 on flows](flows.md#at-full-size). Those took about 100 s in that round, beside the close and from a cold disk, before the hub could join them.
So they must begin at the request, and are nearly as long as the rest. About 45 of those CPU seconds follow the swap with the slowest bank. If they turn out longer, divide their scan by shards.
A bank then costs about 600 CPU s, so nine and the hub are a little over 6,000. The first pairs leave within 15 s only with the sure pairs.

What is left to gain is in the search for slow modes. A third of this bank's accounts lie outside all cores.

## The build plan

Paths are packages under `org.crosscut`. Each package owns its files, and first lands its interface with today's behaviour behind it. Messages between sites do not change. Only the layout's entry in the log needs level 4.

**1. The tail** (`ledger`).

```java
Snapshot Ledger.pin();                  // local, erases nothing; released by its holder
BitSet Snapshot.bins();                 // those that it sees
BitSet Snapshot.binsLeavingWithin(Duration time);
Shard Snapshot.shard(int shard, BitSet bins);
long Snapshot.sweeps();
boolean Tail.read(long after, long upTo, BitSet bins, Postings into);  // false at a gap
```

The engine reads the tail as it does `CutFiles`. Test it in the ledger's model: a pin plus the tail equals every later cut, through corrections, restarts and restores.

**2. Layout and fold** (`bank.round.build`, a new `bank.standing`, `graph.pairs.TileWriter`).

```java
Layout Layout.make(ShareSource cut, @Nullable Layout last);   // and encode, decode, isValidAt
void Standing.prepare(Layout layout, int district, Snapshot pin, Path folder);
Share Standing.fold(Layout layout, Team ranges, Voters voters);  // else reads the ledger
record Share(Pairs pairs, int[] pieceStarts, byte[] ghostBank, int[] vertexOfId, long[] live) {}
```

Land the fresh read by range first, which needs nothing from 1. `Residue`'s checksums, cancelled counts and strangers are made in today's read; they move to the leader's scan for flows, or to a scan of their own if flows are off.
It deletes `KeptBlocks`, `Combining`, `BuiltShare.shardsOf` and every `Team` in `build`. Its test is the one over many nights: folded tiles equal fresh ones, bit for bit.

**3. Ranges and districts** (the rest of `graph.pairs`, `spectral.sparsify`).

```java
Tiles(Team ranges, int own, int[] starts, byte[] halfOfTile);      // a rank has one half, or both
void Pairs.pass(Consumer<Tile> body, Shared... written);           // sends each tile's part when done
Rates Sparsifier.rates(Pairs share, Peers peers, ...);             // a step
Sample Sparsifier.sample(Pairs share, Rates rates, ...);           // a step; searches a district that it lacks
```

Begin from `Districts`, `Tiles.share` and `PairsBuilder.route` at 79187ce3, and make a district a view of the share, not a copy. Land two ranges with one search first, which cannot weaken ε.
The search for slow modes becomes a program for one process, which deletes `Slices` and the sharing in `Cores`, `Filter`, `Modes`, `Skeleton`, `Quotient` and `CutSums`.
Run every test of ε with two districts forced, and plant faults in a weak set that lies in both.

**4. The leader's part** (`bank.round.names`, `upload` and `close`, `bank.align`).

```java
interface Speaker {                       // at the leader; every call may be repeated
  void live(long[] bits);                 // starts rows, alignment and roster
  int[] seats();                          // by vertex; -1 with no pair
  int[] paid(int peer);                   // rising vertices, as Peers has them
  byte[][] swapSupport(byte[] byVertex);
  byte[] swapClasses(byte[] byVertex);
  int[] ghostLabels(int[] byVertex);
}
```

A row is no longer a vertex: it is the rank of the round's hash among a piece's live accounts. `Pages` looks up both ends, as the prototype's `Coder` does, and takes its stretches from its own range.
Land that first, in one process, since 2 cannot land without it. It deletes the sort by hash in `Numbering`, `RowMap.setIdsAside`, and the `speaks` of ranks that only listened.
Test that two rounds on one layout share no order of rows, and that no message depends on when tiles were prepared.

**5. Seats** (`site.team`, `site.node`, `net.mesh`, `bank.node`, `BankRound`, `Opening`, `Brief`, `node.inprocess`).

A bank's job has a speaker and one or two ranges. Voters on one machine, and banks with one district, keep all in one engine. `BankRound` becomes the three steps, each in a loop that catches a change of ranges.
This package also logs the layout, and runs preparations in the engine between rounds. It deletes banks' replay and message logs, the choice of a voter by rehearsal, and `ACCOUNTS_A_WORKER`. The hub keeps its teams.

**Order.** All five begin at once.

| Lands | Then a round takes, by the budget |
|---|--:|
| Rows at coding (4), a layout with the fresh read (2), and its entry in the log (5), all on one voter | 145 s |
| The tail (1), the fold (2) and preparations (5) | 130 s |
| Names and flows at the leader (4, 5) | 119 s |
| Two ranges (3, 5) | 111 s |
| Districts (3) | 101 s |
| Steps that survive a lost range (5), hidden sending (3), and sure pairs (3, 4) | 90 s |

Each row is worth having without the next. If time is short, roles in place of the ranges give 112 s, and need nothing of package 3.

# The start of a bank's round

**The problem.** Nothing can leave on the slow link until a bank has built its share and aligned its names. At full size that took 25 + 4 + 9 s
on 44 ranks, and the aim was 10 s on 70. Three voters sent 6 GB at the start, however many workers there were, and the same again for the rings' evidence.

## What staying on the workers would gain

By arithmetic, for a rank of 70 with 9.5 million pairs. The prices were 1.7 × (CPU + 25 ms a megabyte sent), and 5.3 s for the voters to send everything.

| Design | Bytes a pair for linking and routing | Seconds | Verdict |
|---|--:|--:|---|
| As it was | 14 | 22 | |
| The same steps, narrower, with names sorted while the pairs come | 11 | 15 to 17 | Built |
| And the stored runs stay on their readers, and follow the ledger | 11 | 2.5 to 3.5 less | Built |
| Send each row raw to its payer's block, and number it there as now | 10 | No less | The payers of a block that is cut between ranks travel twice |
| The same, into last night's numbering | 7.6 | 2 to 3 less | A second way to build, beside the cold one |
| Rows that stay at their block's rank, and follow the log | 2 | 8.5 in all | Not built |

Only the last meets the aim. There a rank's rows come from all 256 shards, so a spare would need a partner's copy, or a scan of the whole
ledger. Voters would also have to serve a tail by position, which their merges erase. That is a second store to keep right under every fault.

## Shards that follow the ledger

A segment never changes, and gets a random number when a process makes or opens it. A worker keeps the runs that it read, and tells the voter their
numbers. The voter lists the cut's segments, and sends the runs that are lacking. Between rounds the worker asks the same of the present, for an eighth of its shards every 15 s.

So the copy is only a cache. No message between ranks depends on it, a spare replays with none, and a restarted voter or a large merge just before the cut
costs bytes and nothing else. It takes 90 MB, and is dropped if the share leaves less than three times that.

On real processes, with 4.5 million transfers and then 4 million more, a worker's second round fetched **15 KiB of the 9 MB** that it read.

| Option | Why not |
|---|---|
| Keep the runs, with no following | Gains as much in a benchmark whose nights are minutes apart, and nothing after a real day |
| Know runs by a hash of their bytes | It would outlive a voter's restart, but the voter would read all 6 GB to say so |
| Pace the voters | Three cannot send more slowly without making the round longer. It is not needed on a later night, and I could not measure acknowledgments on a first. |

## Each change

One bank of 48 million pairs with IBANs and processors, on 16 ranks in one process, on a later night. Bytes are exact. The machine's load was 50 to 230, so CPU
times come from runs side by side or from shares of one profile, and are good to a fifth.

| Step | Bytes a pair | After | CPU ns a pair | After | By |
|---|--:|--:|--:|--:|---|
| Names to their slices | 4.3 | 1.7 | 63 | 42 | Hashed once; only the bits that differ are sent, which are 6 of an IBAN's 22 bytes |
| Kept blocks, and joining | 0.8 | 0.02 | 44 | 23 | Only a sample's and new payers' payees are fetched. Ghosts keep their blocks too. |
| Routing | 9.7 | 7.9 | 62 | 50 | Amounts go as hundredths, and are read straight from the message |
| **All, to the aligned share** | **20.8** | **15.4** | **345** | **285** | |
| All, in a first round | 26.0 | 21.5 | 485 | 375 | |

The later night had the same pairs, so joining will cost more after a real day: up to 0.3 bytes and 20 ns. Alone, at a full-size rank's size, sorting the rows takes
340 ms for 420, and laying out the halo 140 for 260. With the stand-in's shorter ids the new sort is no faster than the radix sort was.

Waits are filled, which those figures do not show. Names and pairs are each decoded while the voters send the other. The peers' round trips pass while the rows
are sorted, so the roster can leave before the first resistance is known.

On separate one-core machines, with 16 ranks of full-size shares, the four stages took 1.6 + 3.9 + 4.1 + 0.7 = 10.3 s before the shards stayed on the workers.
A full-size bank's halos are larger, so I expect 12 to 13 s there. It [took 16 s](two-minutes.md) on 75 ranks.

## On a team of one

One of three banks of the stand-in's size, on a later night, in milliseconds of CPU from a profile of its whole round, which took 8,290 before:

| | Before | After | By |
|---|--:|--:|---|
| Finding blocks | 380 | 50 | A team of one now keeps them too |
| Names, alignment and the label table | 860 | 660 | Sorted names are copied into their order once, so later passes read them front to back |
| The rings' evidence | 360 | 190 | Shards are indexed while the hub solves. At the very end 10 ms are left, of 340. |
| **All of these, with the build** | **2,610** | **1,830** | 9 points of the old total; by subtraction, 5 in a first round |

## What failed

- **Routing as packed columns** (`0bdf73b5`) was 0.5 bytes a pair shorter than whole bytes, but took 18% of the build's CPU against 9%.
- **Picking each slice's names out of the pages** missed the cache three times a name, and was slower than what it replaced. Dealing them column by column is a third of that.
- **Buckets of equal rows.** My first new sort gained nothing, since ghosts have short rows and some buckets were ten times the cache. They now have equal entries.
- **A faster decoder.** Batches of sums took 29 ns a pair for 31. A second parser, for plain amounts alone, took 21 for 26, which did not pay for a copy of the format. Neither was committed.
- **A longer rehearsal.** I took much of a cold round for compiling. After the present rehearsal a first build's own thread is as fast as a fourth's, with 1.6 s of compiling beside it, and five more rehearsed rounds gained nothing. What is
  left is the search for blocks, 6 bytes and 90 ns a pair. Sending only a payee's priority until it wins might halve its bytes; not built, as it runs one night in eight.

I guessed that CPU would halve. It fell by a sixth: the profile is flat, and most of it waits for memory.

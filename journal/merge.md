# The hub's merge, and bytes between its ranks

**Problem.** On separate machines, merging 33 million accounts took 26 s with 11 ranks and 23 s with 44. On one machine, the
stand-in's merge took 0.35 to 1.7 s and its labels 0.2 s, with most cores idle.

I had blamed the gateway's one core. A profile with 47 ranks and a four-core gateway showed 16 s in 58 lock-step waves of 18 parts,
during which a worker was busy for 3 s. And nothing began until the slowest bank's index had come.

Unless stated, figures are from the stand-in's recorded uploads, replayed into the hub alone on a busy 32-core machine. Bytes and
messages are exact. Times are medians of three or four warm runs, and good to about a third.

## Passing parts on

To send a page to its rank, the gateway must know every bank's size.

| Option | Verdict |
|---|---|
| Wait for all indexes | What we had |
| Park pages on any rank, and move them once all sizes are known | Not built. Decoding would still wait for the slowest bank. |
| **Each bank announces its rows before it samples** | 18 bytes a bank. No bank can upload before all have sent their classes, so the counts are always there in time. |

A superstep cannot express "as it arrives", so teams gained ordered messages from one rank to another. A page that straddles two
ranks goes to both. That costs one page a rank and leaves the partition free.

A kept graph can no longer be judged before merging, since the stamps come last. So an attempt that holds one waits for the
indexes, and any other merges at once.

With 47 ranks and 33 million accounts, the merge then ended 7 s after the last upload, against about 21 s. About 2 s of those are that
bank's link and 2.7 s the building of rows.

## Building rows

The general builder sorts all 34 million entries. But pages are sorted, and most edges have both ends on one page. Only the
rest are sent or sorted now, as 8 bytes and not 12. The graph is the same to the bit, and so were the labels.

Those entries also say who pays whom across banks. The classes that hold accounts in their clusters now need no exchange, where they
had needed two plans over all boundary edges.

| | 68dc676 | Now |
|---|--:|--:|
| One rank: merge after the last part of 200 Mbit/s links, ms | 131 | 84 |
| Allocated in it, MB | 1,526 | 1,060 |
| One rank: components, ms | 121 | 28 |
| Labels, ms | 134 | 34 |
| Ring search until the watchlists leave, ms | 180 | 53 |
| 32 ranks: merge, MB between ranks | 201 | 134 |
| Components | 129 | 1 |
| Labels | 99 | 18 |
| Ring search and the banks' changes | 99 | 6 |

The old merge also overlapped decoding with arrival once all indexes were in, so on one machine it gained less than I expected.

**A first round took 396 ms.** The rehearsal's banks fit on one page, so the compiler had dropped every branch for an edge that leaves
its page, and all threads fell back to profiling code together. Since 2e5d8f8 both cases take one path, and it takes 80.

## Labels

One keeper coded all of a bank's labels. Now each rank codes its own rows, and keepers hand the lists of ghosts out in stretches
of 131,072. Each segment has its own tables, which costs 17 kB of the stand-in's 50.6 MB, or 35 kB in a later round.
Entropy-coding the clusters' totals, which had gone as plain bytes, won 42 kB back.

## Components

Hooking sent a root for every halo vertex, three times, to learn that nearly all are in one component. Now one bit a halo vertex
shows which ranks' giants touch, and only the vertices outside them are hooked or sent.

On one rank the union-find was never the cost. Streams over all vertices were: `IntStream.filter` and `sum` took 5 ns an element on one
thread, 200 ms in all between here and the ring search.

## Collectives

Every sum and broadcast was an exchange of all ranks with all, which took 15 ms on 47 machines even when empty. They now follow a
tree of fan 4, in which no rank of 256 has more than 12 children. Long sums still go in slices. The fan and that threshold come from
arithmetic on the measured prices, and were not raced.

A byte between machines costs about 20 ns of a core, far more than packing it. So ints go in the bits that their range needs, or as
gaps if they ascend. That, varints in sums, and sending changed labels as gaps took the solver's votes on 32 ranks from 478 MB to 122.

## Memory that followed the graph

**Problem.** The projection to 400 million accounts gave the hub's voters 12 GiB, four times their peak at 100 million.
Most of that peak was not data: every hub node maps 1.5 GiB of heap when it starts, and voters held a share of the rows.
But reading the code showed four things that did grow.

| What | At 400 million accounts | Now (d779ec6) |
|---|---|---|
| One worker decoded a bank's whole roster | About five numbers for each of 44 million accounts | Pages of 524,288 pseudonyms, dealt round the workers |
| Nothing slowed the banks to the gateway's pace. Nine links bring 225 MB/s, and one core passes on about 50. | Gigabytes unread, and a failed attempt | A bank stays three windows of 16 MiB ahead |
| The gateway gathered all ghosts' labels, and then copied them into messages | 0.6 GB, twice | Each list leaves when it is whole |
| With groups, it decoded every group's size | A number for each group, twice | The ranks that own the groups do |

A page of the roster must give rows without the pages before it.

| Option | Verdict |
|---|---|
| Keep the format, and sum each block's counts across pages | Two more exchanges, each of pages times blocks. Not built. |
| Code each peer's list apart | By arithmetic, 9 more bytes a vertex where six banks pay each account. Not built. |
| **List only the paid accounts: their rows as a set, and each one's block** | Needs no other page, and tells the hub less |

I expected the stand-in's rosters to fall from 5.3 MB to 3.8. They fell to 4.46, which is 1.6% of a round's bytes.

## Sending before measuring

Banks measured their error with the links idle, and then idled while the uploads travelled. On the stand-in, none of
72 samples needed a repair.

| Option | Verdict |
|---|---|
| Merge and solve the unmeasured samples, and make a new attempt if one fails | Hides all of the measuring, but a repair would cost every site an attempt. Not built. |
| The hub decodes them, and replaces a bank's pages if it must | A second state for each upload, in first attempts and in later ones. Not built. |
| **The parts wait unread at the hub until the index names them** (475508e) | The hub's logic is unchanged. The index's hash had only to leave the errors out. |

Only the windows that need no leave can wait there, so this hides at most 2 s of a link. A repair wastes those bytes, so
small shares and smooth ones, which are repaired most, still measure first.

`bench round --nights 2`, alternately on a quiet 32-core machine, in seconds:

| | First round | Second | Third | `merge` stage, all nine | `sparsify` stage, median |
|---|---|---|---|---|---|
| ef9d222 | 6.33, 5.37, 5.40 | 5.57, 5.00, 4.90 | 5.65, 4.67, 4.55 | 0.32 to 0.39 | 2.40 |
| 475508e | 5.53, 5.44, 5.35 | 5.06, 4.86, 4.87 | 4.66, 4.62, 4.41 | 0.15 to 0.30 | 2.54 |

The host disturbed the first run. I expected 0.2 s, and the merge does end that much sooner after the last index. But the index
is later, as sending now competes with measuring for the same cores. **On one machine the gain is inside the spread.** It is kept
for separate machines, where an upload takes 2 s and the gateway has no edges to measure.

## Not done

- **Every upload still passes through the gateway**, in and out. At 33 million accounts that is 9 s of one core on the
  rented machines, and it [now binds](scale.md#a-second-try-at-28-times) a large team. The other two voters could take a third each, but
  would need sessions, a store for retries and a way out when a bank reaches only the leader.
- **Ranks are balanced by rows.** Those with a bank's first rows have halos up to 1.5 times the others', though the same number of
  entries. The hub learns that only from the pages, after it has dealt them out.
- **An audit** is still one array of at most 2 GiB.

## A merge that was right, but not repeatable

The fault test (seed 500410) paused a hub's rank, and its replay "sent other messages". That was one replay in 21 at the hub, and it cost an attempt.
The solver sent the same bytes in ten repeats. I first suspected sums whose order the compiler may choose, but there are none.

The rosters are decoded by several threads, and their pieces were sent on in the order in which they were finished. The table was the same in any
order, and so no test of results could see it. `Tables.assemble` now sorts its pieces, and a test compares the bytes that it sends. That this
was the cause in that run is inferred: the logs hold only the messages' sizes, which were equal.

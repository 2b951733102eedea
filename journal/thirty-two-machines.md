# The full size on the voters alone

## The question for the first run

A full-size bank and a full-size hub had each run alone on one large machine, with its memory as their page cache, and the hub's five ranks in one process. That left three things which only separate machines can tell:

1. Do a bank's and the hub's files stay fast when heap and page cache share 16 GiB, and do they fit beside the ledger on a disk of 24 GB?
2. What do the bytes between the hub's ranks, and between a bank's voters, cost on a network that runs on the same four cores?
3. What do the nodes themselves use while they carry a gigabyte a bank, and do acknowledgments suffer?

A smaller cluster would not answer the first, which depends on the real sizes at both ends.

## The first run

It ran fe74f2fd with default settings, and cost 94 core-hours. **It fitted, and took nearly three times the aim.** I gave the machines back without scoring the result.

| | First round | Later round | Later, with all of a bank's voters computing, just restarted |
|---|--:|--:|--:|
| Seconds | 528 | 505 | 402 |
| Until the last upload had arrived | 349 | 338 | 258 |
| The hub, until it had sent the labels | 117 | 97 | 89 |
| The banks' close | 60 | 67 | 53 |
| CPU seconds at banks: engines; nodes | 8,060; not counted | 7,570; 3,290 | 10,900; 5,190, with their start |
| At the hub | 1,840; 730 | 1,560; 300 | |
| Ten-second spans with an acknowledgment p99 under 25 ms | No ingest: my feeders had too little heap | 87% | 27% |

1. **Memory and disk.** A bank's engine held 7 to 9 GB and its node 1.4, which left about 5 for the page cache. From the draw on, each pass read the pairs from disk again, at 200 to 470 MB/s. A bank took 670 to 1,140 CPU seconds where it had taken 590 alone.
   The hub's engines stayed at 7 GB, so the limit that I had thought necessary is not.
2. **Bytes between ranks** cost the hub little CPU, but its cores were only 55 to 75% busy in the merge and the first stages of the solver. A rank moves about 130 MB/s.
3. **The nodes** cost far more than I had guessed, and not for the uploads. A bank takes 60 batches a second of about 110 rows, and each costs its leader 4.5 ms and a follower 1.7, mostly in waking threads.

What no run of one part had shown: **banks wait for each other.** These machines differ 1.4 times in speed, and at each exchange between banks the others idled for the slowest, up to a minute in all.
And the close took a minute for under 100 CPU seconds a bank, on one core or waiting for the disk.

**All three voters or one?** The third column needs only the removal of one `limit(1)` in `Lineup`. It saves a fifth of the time, costs about a third more CPU, and ruins the acknowledgments, since the leader computes too.
Each rank sent 9.4 GB, two thirds of it for the resistances, and a voter's disk was down to 4 GB. One voter stays.

A bank of 700 million transfers had a leader 6 s after all its voters were started again.

### Merging under the uploads

The hub idled for five minutes, and then merged for 25 to 34 s. It had resolved only the ghosts that a kept edge names, so it could not begin before the last page.

- Each rank now gets the vertices of all ghosts of its banks as soon as the rosters have come. In `bench hub` the ranks now send 5.7 GB for 4.6, but nothing waits for those bytes, and there is one pass over the edges fewer.
- Edges are reversed in waves, by their place in the bank's upload. Waves by arrival would waste less time, but a rank must send the same messages when it is replayed.
  [I had rejected waves](compact-hub.md#the-merge) because few ranks of a large team have work in each. That is so, and does not matter: one rank reverses a bank's edges faster than the link brings them.

Only sorting and writing the rows is left for after the last page.

## The question for the second run

Each part has since been made two to three times cheaper on one machine. The first run showed that such figures miss the waits between banks, the page cache and the network.
So: how long does the whole round take now, is its result right, what does the death of a computing voter cost at a bank and at the hub, and what does k = 2,500 cost?
A last round has both followers of each bank compute, at the lowest priority, to see whether that keeps the gain of three without their harm.

## The second run

It ran 969bf2e5 on other machines of the same kind, and cost 128 core-hours. The banks were loaded by 25e06d2f in 660 to 1,015 s, where the first run had taken 718 to about 1,060. All nodes were then restarted.
The second round was scored: exact cuts, a Rand index of 0.9971 and all 200 rings. The others were not.

| Round | Seconds | Until the last upload | The hub | The close |
|---|--:|--:|--:|--:|
| First | 312 | 217 | 62 | 31 |
| Later | **264** | 178 | 54 | 29 |
| A bank's computing voter killed, 73 s in | 364 | 269 | 59 | 35 |
| A follower of the hub killed after `regions` | 391 | 184 | 169 | 36 |
| k = 2,500 | 366 | 191 | 140 | 33 |
| Two followers computing at each bank, just restarted | 388 | 297 | 69 | 21 |

The later round cost 7,760 CPU seconds: 4,290 in the banks' engines, 2,180 in their nodes, and 1,070 and 220 at the hub. That count ran 17 s past the round. 218 of its 235 spans had a p99 under 25 ms, and 195 of the first round's 280.

A mean bank spent 140 CPU seconds on reading and aligning, 265 on its sample, and 40 on the close. The hub spent 276 on decoding, 182 on its rows and 570 on solving and labels.
On one busy machine, `bench hub` at that size took 927 CPU seconds, 637 of them after the last upload, for a Rand index of 0.999.

These compare the two runs stage by stage, one later round each and on different machines. No change was timed alone there.

| Stage | Seconds |
|---|--:|
| [Reading and building](cheaper-share.md), with [files in spare memory](spare-memory.md) | 86 → 65 |
| [The sampler](sampler-in-columns.md), and sending while it measures | 252 → 113 |
| Merging under the uploads | 25 → 12 |
| [The solver](three-passes.md) | 65 → 34 |
| The close | 67 → 29 |

**Two followers lost.** With the computing cheaper, their exchanges stood out: `tiles` took 22 to 47 s where one voter takes 5 to 10, and `resistances` 61 to 122 for 26 to 45. Their engines had the lowest priority, and still only 42% of spans kept their p99.

**The bank's kill was not the worst.** It came two fifths into the bank's work. One at the end of it would add about 200 s, and pass 1.5 times.

### What stands between this and 180 s

The banks. The slowest used 586 CPU seconds on four cores and the fastest 368, so the fast ones idled for 45 s. No method has over 7% of a bank's profile, and getting and zeroing memory is 6%.
`read` keeps only 2.3 cores busy. In the close, `labels` and `rings` take 8 s each for 4 of CPU; the second reads the ledger from disk.
A team would help a bank only if it stopped sharing whole arrays in `tiles` and in the search for slow modes.

## The stand-in did not follow

Release 0.4 and e93d46a7, alternately, on 32 cores: `bench round --nights 1 --seed 6421`, and then `run`. The host was short of CPU in the first three of the six runs, so the last pair is the fairest.

| | 0.4 | e93d46a7 |
|---|---|---|
| First round, s; CPU s | 12.9, 10.5, 7.6; 190, 174, 146 | 13.1, 8.4, 8.8; 188, 145, 151 |
| Later round, s; CPU s | 12.0, 7.7, 6.7; 157, 133, 117 | 11.8, 7.7, 6.2; 155, 123, 98 |
| Load, s | 34.6, 26.9, 18.1 | 36.6, 28.2, 26.0 |
| `run`, s; its round | 58, 55, 50; 7.0, 6.5, 6.7 | 52, 42, 43; 25.3, 20.5, 20.4 |

What halved the full size gained about a sixth here. A bank has a hundredth of the pairs, so compiling and the nodes' small calls weigh far more.

Three more tries at the cold engine gained nothing, each in one run beside its control on a crowded machine:

| Try | CPU seconds | Control |
|---|--:|--:|
| An ahead-of-time cache recorded in a real round, for the engines of a `run` on 600,000 accounts. With the Vector API's incubator module the JVM does not archive the module graph. | 95 | 90 |
| The usual speculation, in `bench hub` at 20 million | 90 | 91 |
| The usual speculation and inlining | 102 | 91 |

## The question for the third run

The second run's logs showed waits that one machine hides: thousands of small messages through one gateway, a disk search with idle cores, page faults on one thread, and slow machines.
Each has a change since, as have the reading, the sampler, the upload and the solver. Three things need the real machines:

1. Which stage is the bottleneck now that the link, the measurement and the hub overlap?
2. Does a rehearsal's CPU time tell a fast voter from a slow one?
3. Are huge pages cheaper there? On one machine a fresh gigabyte cost 0.6 s in small pages, and anything from 0.2 to 2.4 s in huge ones.

## The third run

It cost 79 core-hours. f0934dd5 loaded the banks in 517 to 646 s. No round was scored.

| Round | Seconds | Until the last upload | The hub | The close | CPU seconds |
|---|--:|--:|--:|--:|--:|
| First, d462bea2 | 285 | 183 | 82 | 19 | |
| After a restart, 41087b25 | 247 | 154 | 58 | 34 | 7,170 |
| Later, with a profiler on eleven machines | 272 | 205 | 44 | 22 | 6,420 |

1. **The bottleneck was the hosts.** They withheld over a quarter of the CPU that 12 of the 32 machines asked for in the last round, and 55% of one's. One bank took 114 s to its sorted tiles, where the others took 31 to 65, and all waited for it.
   Banks that got their cores used 367 to 443 CPU seconds. Only 45% of spans kept their p99.
2. **A rehearsal tells little.** All processors were of one model, and one machine's three rehearsals differed by up to 45%. The choice can tell unlike hardware apart, but not a busy neighbour.
3. **Huge pages gain little.** On five machines a gigabyte took 0.45 to 0.62 s in small pages and 0.38 to 0.78 s in huge ones, once the host had supplied it. Freeing it is eight times cheaper.
   Taking loans, 3% of a bank's profile before, is gone from it, and copying into them rose from 2.2 to 3.6%.

### The close

| Change | By itself, in the logs of the two runs |
|---|---|
| What is said about 32 pages of rows goes in one message. Labels, holds, changes and earlier labels were 12,000 messages each, all through the hub's leader. | `labels` at a bank: 8 → 4 s |
| The ledger is searched for rings' evidence as soon as the watchlist has come, and not after the clusters' ids | `rings`: 8 s → 1 to 4, and 11 behind a starved bank |
| The labels' arrays are made while the hub solves | 1.3 s of page faults, by the profile |

## The question for the fourth run

How long does the final design take on machines that get their cores, is its result right, and what do a killed voter and k = 2,500 cost now?
Each machine first runs four busy loops. Any that is clearly short of its cores then is replaced before the load.

**It gave no answer.** All machines had their cores and the load was begun, but I left them unattended for half an hour, and they were taken back before any round. That wasted about 68 core-hours.
Adding up the third run's stages on machines that got their cores gives about 170 s. That is an estimate, and no round has shown it.

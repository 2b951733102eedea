# Where the time goes

One table for each full-size run, oldest first. Full size is nine banks, 400 million accounts and 6 billion transfers over 28 booking days, with flows on, k = 2,000, and 60,000 more transfers a second.
It runs on 32 virtual machines of four cores and 16 GiB: three voters a bank, and five at the hub. Links have 200 Mbit/s and round trips of 80 to 250 ms.
Their traffic passes through tunnels on the same cores, under BBR. Such machines can differ twofold in speed, and each figure is of one round.

## The limit: 39 s

| What cannot overlap | Seconds |
|---|--:|
| A bank's sample of 0.76 GB, on its link | 30 |
| The hub's least work, on 20 cores | 6 |
| The banks' refinement | 1 |
| Eight round trips | 2 |

## Release 0.6 (6ddab9b1): 606 s

That is a later round, and 16 times the limit. It was right: exact cuts, a Rand index of 0.9991, and all 200 rings. The first round took 852 s, and one with two killed voters and a lossy link 1,090.

| Phase ends, in seconds from the request | Half | 90% | Last | CPU s a machine | Why the last was last |
|---|--:|--:|--:|--:|---|
| Banks read and sort | 59 | 65 | 66 | 180 | A slower machine |
| Resistances | 84 | 96 | 99 | 87 | A slower machine |
| Draw, and most of the first upload | 140 | 145 | 147 | 131 | Waiting for the slowest bank's support |
| **Measurement, with 2 to 5 repairs** | 321 | 436 | 445 | **614** | More work: the most repairs |
| Table of labels, beside flows | 340 | 463 | 463 | 243 | The same banks |
| The hub merges, for the second time | 513 | 513 | 513 | 260 | Waiting for those |
| The hub solves and sends labels | 561 | 561 | 561 | 106 | Its ranks keep step |
| Banks refine | 579 | 588 | 599 | 81 | A machine that was short of memory, and read 131 GB |
| Sums, rings and publication | 606 | 606 | 606 | 17 | Waiting for that bank |

| Cores, until 436 s | Computing | The node itself | Sending | Disk | Withheld by the host | Idle | Waiting for |
|---|--:|--:|--:|--:|--:|--:|---|
| The 9 bank voters that compute | 67% | 5% | 1% | 2% | 1% | 21% | Other banks' repairs |
| The other 18 | 0% | 4% | 1% | 0% | 2% | 89% | Work, of which they get none |
| The hub's 5 | 8% | 3% | 2% | 0% | 2% | 83% | Uploads |

The round cost 17,300 CPU seconds: 12,200 in the banks' engines, 2,800 in their nodes and 2,300 at the hub. Every bank uploaded twice, so traffic was 36.6 bytes an account, and still a link was busy for only a tenth of the round.
Acknowledgments took 6 ms as a rule, 75 ms at the 99th percentile, and 1.3 s at worst. A computing voter's engine peaked at 10.3 GiB, and it read 57 GB from disk.

**What follows from it, in order.**

1. Repairs are over half of the round, and its whole tail. At a twentieth of the size they cost 8%, which is how they were missed.
2. Without them, one voter still does a bank's 800 CPU seconds while two stand idle.
3. The hub and the close take 93 s after the last merge, which alone is over twice the limit.

## The question for the second table

Faults are now mended in place and sent as patches. One full-size bank, alone in a process, needs one patch of a dozen pairs, but small runs hid 0.6's repairs too.
So, on the same machines, graph and links: does any bank still upload twice, what do measuring and repairs cost, and where is the bottleneck now? No smaller cluster has the real sizes at both ends of the links.

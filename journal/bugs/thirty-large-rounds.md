# One round at ten times the stand-in did not end (J16)

**Found by** a benchmark of 0.5, which [stopped one round at 240 s](../beside-the-last-release.md#ten-times-as-large) and kept no log.

**It did not recur.** Commit e934e8bb ran 30 nights on 32 cores, with one node a site and `--wan`. The graph came from `generate --accounts 33333333 --transfers 500000000 --k 2000 --seed 6421`, loaded bank by bank.
Each night added 3 million transfers, and the cluster was restarted before every tenth.

| Nights | Seconds of each `round` command |
|---|---|
| 1 to 10 | 43, 41, 39, 40, 44, 38, 34, 37, 40, 35 |
| 11 to 20 | 50, 44, 37, 45, 40, 38, 46, 40, 42, 39 |
| 21 to 30 | 46, 42, 40, 43, 46, 42, 38, 45, 44, 46 |

All were published. Traffic grew with the edges, from 21.9 bytes an account after night 10 to 27.6 after night 30.

**The cause is still unknown**, and no test shows the bug. Ranks run at idle priority, so other work on the machine is one guess.

**What failed.** `bench round` at this size filled a disk of 80 GB, since it writes all banks' files at once.

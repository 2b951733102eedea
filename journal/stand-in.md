# The stand-in became slower

The aim was a round on the stand-in no slower than at `dc584d3`, and a third of Leiden's time. It was
missed: a first round takes 1.35 to 1.45 times as long as at `dc584d3`, and a later one 1.26 to 1.43.

## The runs

`crosscut bench round --nights 1`: 3.3 million accounts, 50 million transfers, one node a site, fresh
seeds. Each series alternated two commits on a 32-core AMD EPYC virtual machine of its own. Its host
was quiet in the first series, but for the first pair, and busy throughout the third, so compare only
within a series.

| Series | Commit | First round, s | Later night, s | First round, CPU-s | Load, s | Peak GiB |
|---|---|---|---|---|---|---|
| 1 | `dc584d3` | 5.60, 4.55, 4.53 | 4.96, 4.73, 4.30 | 101, 85, 88 | 15.1, 11.0, 10.2 | 13.3, 13.6, 13.1 |
| 1 | `a17391a` | 8.43, 6.50, 6.58 | 6.92, 5.95, 5.94 | 139, 113, 119 | 15.3, 11.3, 11.8 | 12.0, 12.7, 12.2 |
| 2 | `9bc4afe` | 14.67, 10.98, 11.83 | 8.47, 9.66, 8.25 | 268, 253, 262 | 27.7, 16.6, 16.9 | 20.2, 19.8, 21.2 |
| 2 | `dd878fa` | 7.29, 7.64, 7.95 | 6.61, 6.68, 5.93 | 131, 141, 130 | 13.1, 13.6, 13.3 | 12.2, 12.5, 12.0 |
| 3 | `dc584d3` | 7.85, 7.86, 7.77 | 6.96, 7.23, 7.34 | 159, 158, 159 | 19.6, 17.6, 18.1 | 13.4, 13.4, 13.3 |
| 3 | `b543523` | 11.99, 10.58, 8.73 | 10.32, 11.34, 8.64 | 218, 211, 157 | 21.0, 21.4, 20.1 | 12.4, 12.3, 12.2 |

Only `b543523` has the solver's shorter search. Two more runs of `7bcb667`, made to read its logs,
took 7.85 and 7.38 s for the first round. Bytes an account rose from 15.3 to 15.6.

Leiden, `bench bulk` and `bench stream` were started too, but none finished in the time that I gave it,
at either commit. There are no figures for them.

## Where the time went

Medians of the first round, in seconds:

| Stage | Series 1, before | After | Series 3, before | After |
|---|--:|--:|--:|--:|
| Banks, up to their uploads | 2.46 | 3.33 | 4.62 | 6.35 |
| The hub's `eigenvectors`, which now has its search | 0.09 | 0.66 | 0.14 | 0.43 |
| The hub's `refine` and `labels` | 0.16 | 0.42 | 0.28 | 0.52 |
| `refine at banks` | 0.37 | 0.66 | 0.51 | 1.03 |

I expected one cause, such as new code that the rehearsal did not compile, or messages that now pass
through the disk. But later nights are slower too, and a profile of one bank on the same input at both
commits, over three rounds, had 1,502 samples against 1,244, spread thinly:

| Code | More samples, as a share of the old total |
|---|--:|
| The label table in parts, and names hashed by slice | About 9% |
| Forests, prices, weak cuts and local rates | About 6% |
| Exact evidence for rings | About 4% |
| Moving values between vertices and rows | About 2% |
| The relay to the gateway | Under 1% |

Other classes rose or fell by less, and the error probe fell by 3%. Nine banks keep all 32 cores busy,
so this work shows in the round's time. Most of it is what lets a bank's names and labels be divided
among workers, which one node a site does not need. I found no single change worth over a tenth of a
second, and made none.

The share of names and the label table was later [won back](start-of-a-round.md#on-a-team-of-one) on a later night, and half of it in a first round.

# What the fixes to 0.5 cost

8477f9bd and aa63eb2e alternately ran `bench round --nights 1 --seed 6421` on 32 cores. The host was somewhat short of CPU in 0.5's first run and in 0.6's last.

| | 0.5 | 0.6 |
|---|---|---|
| Load, s | 26.8, 22.5, 21.6 | 23.6, 23.0, 24.7 |
| Its CPU s | 655, 594, 579 | 627, 610, 649 |
| First round, s | 7.39, 7.21, 6.99 | 7.83, 7.60, 7.83 |
| Its CPU s | 133, 132, 129 | 136, 137, 138 |
| Later round, s | 6.28, 5.82, 5.77 | 5.88, 5.73, 7.09 |
| Its CPU s | 107, 98, 96 | 97, 96, 110 |
| Its bytes an account | 15.08 | 15.28 |

The first round is 0.6 s slower, mostly before the uploads end, and traffic is 1.3% higher. The other differences are within 0.5's own range.
These rows have no ids or dates, so the pages on [level 3](rules-of-level-3.md) and on single bugs have further costs.

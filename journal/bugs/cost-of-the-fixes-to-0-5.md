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

## With the later fixes

The same, with 41a25ff8. The host was very short of CPU in the first two pairs, and quiet in the third.

| | 0.5 | 0.6 |
|---|---|---|
| Load, s | 40.4, 33.1, 22.4 | 34.7, 33.1, 24.4 |
| Its CPU s | 751, 690, 564 | 744, 718, 621 |
| A night's load, CPU s | 9, 10, 7 | 15, 15, 13 |
| First round, s | 11.79, 10.67, 7.25 | 12.55, 9.42, 7.84 |
| Its CPU s | 150, 143, 121 | 159, 137, 133 |
| Later round, s | 9.90, 8.43, 5.91 | 9.39, 8.46, 7.30 |
| Its CPU s | 118, 111, 93 | 115, 112, 108 |
| Its bytes an account | 15.08 | 15.32 |

In the quiet pair the load and the first round are 8 to 9% slower, and the later round 24%. Only the night's load and the bytes are higher in every pair.

## With all fixes

The same, with ea4ad31b. The host was short of CPU in 0.5's first run, and somewhat in 0.6's first two.

| | 0.5 | 0.6 |
|---|---|---|
| Load, s | 30.5, 21.8, 22.9 | 28.5, 27.5, 25.4 |
| Its CPU s | 737, 577, 608 | 742, 722, 666 |
| A night's load, CPU s | 10, 8, 9 | 15, 15, 15 |
| First round, s | 8.23, 7.03, 7.26 | 8.74, 7.90, 8.20 |
| Its CPU s | 151, 132, 137 | 153, 146, 145 |
| Later round, s | 6.45, 6.24, 6.17 | 6.95, 6.59, 7.24 |
| Its CPU s | 112, 110, 107 | 110, 110, 108 |
| Its bytes an account | 15.08 | 15.31 |

By the medians, the load is 20% slower, the first round 13% and the later round 11%. In the quiet pair they are 11%, 13% and 17%.

An independent checker passed rounds of adc25df7, which has the same solver, on the stand-in and on four public graphs: email-Eu-core, Graph Challenge, XBlock's Ethereum and DBLP. On the stand-in ε was 0.38, and traffic 14.9 bytes an account.
The textbook's run was a reference only for Graph Challenge.

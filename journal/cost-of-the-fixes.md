# What the fixes of 0.4.0 cost on the stand-in

`bin/crosscut bench round --nights 1 --seed 5` on 32 cores, for 30b35935 and f6814b4e alternately. The host was busy: the old code's runs waited 178, 2 and 59 s for it, and the new code's 20, 13 and 10 s.

| Seconds | 30b35935 | f6814b4e |
|---|---|---|
| Loading 50 million transfers | 20.3, 14.6, 17.2 | 21.7, 17.5, 17.3 |
| Loading a night's million | 1.2, 1.0, 1.2 | 1.3, 1.5, 1.4 |
| First round | 6.82, 5.67, 6.12 | 6.76, 6.31, 6.28 |
| Later round | 5.55, 4.61, 5.35 | 5.23, 5.73, 5.43 |

The medians of the large load and the rounds differ by under 4%, but that flatters the new code. Against the old code's one undisturbed run, loading takes 20% longer, a first round 11% and a later one 18%.
Bytes are the same. Acknowledgments, bulk loads at three voters, and large graphs whose first draft is in doubt were not timed.

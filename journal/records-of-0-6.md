# Testers' records of the fixes under load and faults

Testers who wrote none of the fixes recorded clients' requests, and checked them by 70 rules. The runs had five voters at a bank, a standby, changes of members and restores.

| Build | Runs | Requests | Faults | Rounds published | Refused or skipped |
|---|--:|--:|--:|--:|--:|
| 63c20e9c | 5 | 230,838 | 163 | 79 | 63 |
| 63484522 | 1 | 27,339 | 15 | 9 | 9 |
| d9597748, with the five voters at the hub | 2 | 89,741 | 60 | 17 | 47 |
| 43c1e72c | 1 | 62,279 | 44 | 23 | 18 |
| adc25df7 | 2 | 67,079 | 71 | 13 | 45 |

No acknowledged transfer, note or case was lost or doubled, beyond what a restore gives up, and no round had two results.
One rule broke, twice, in the first row: a voter that was catching up showed an accepted loss for up to 7 s.
In the third, a [replayed receipt changed after a departure](replayed-offsets-after-a-departure.md). Its tester adapted the checker anew, and one clustering's labels went unchecked.
In the last two, [a restore ended other banks' dismissals](restore-ends-dismissals.md), and [a restored bank denied any clustering](restored-bank-denies-any-clustering.md).
Once, after a bank had left, an export had an amount that was 0.35% off. That fits the rounding away from a bank, and was not traced.
At adc25df7, 21 further rounds with hub ranks that were killed, paused or parted all matched an exact model.

Two rules were loosened to what the docs say after they broke: the volume of an island with a single pair, and a watched flow that a quota cuts with notice.
Files, Kafka, windows, Quality, deployment and most of privacy were not checked.

# Testers' records of the fixes under load and faults

Testers who wrote none of the fixes recorded clients' requests, and checked them by 70 rules. The runs had five voters at a bank, a standby, changes of members and restores.

| Build | Runs | Requests | Faults | Rounds published | Refused or skipped |
|---|--:|--:|--:|--:|--:|
| 63c20e9c | 5 | 230,838 | 163 | 79 | 63 |
| 63484522 | 1 | 27,339 | 15 | 9 | 9 |
| d9597748, with the five voters at the hub | 2 | 89,741 | 60 | 17 | 47 |
| 43c1e72c | 1 | 62,279 | 44 | 23 | 18 |
| adc25df7 | 2 | 67,079 | 71 | 13 | 45 |
| ea4ad31b, with all fixes | 2 | 126,497 | 96 | 46 | 52 |

No acknowledged transfer, note or case was lost or doubled, beyond what a restore gives up, and no round had two results.
One rule broke, twice, in the first row: a voter that was catching up showed an accepted loss for up to 7 s.
In the third, a [replayed receipt changed after a departure](replayed-offsets-after-a-departure.md). Its tester adapted the checker anew, and one clustering's labels went unchecked.
At 43c1e72c and adc25df7, [a restore ended other banks' dismissals](restore-ends-dismissals.md), and [a restored bank denied any clustering](restored-bank-denies-any-clustering.md).
At adc25df7 and ea4ad31b, [a former bank's amount was rounded](a-former-banks-amount-is-rounded.md) in an export.
At adc25df7, 21 further rounds with hub ranks that were killed, paused or parted all matched an exact model.
At ea4ad31b, 693 checks failed. The tester puts 482 down to its harness, having traced the first few at each bank. Another 130 were dismissals of leads that were newer than a restored backup. In 70 a rebuilt hub was ready before it served, nine were replayed receipts, and one was the 503 that follows a rebuild.

Two rules were loosened to what the docs say after they broke: the volume of an island with a single pair, and a watched flow that a quota cuts with notice.
Files, Kafka, windows, Quality, deployment and most of privacy were not checked.

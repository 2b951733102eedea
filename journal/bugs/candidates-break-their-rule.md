# Candidates that break their rule, and clusters lost to them (Q10, Q13, Q12, Q14)

**Found by** a tester of answers.

| Bug | Cause | Fix | Before, after |
|---|---|---|---|
| Q10: triangles that keep 68.5% are listed | Raw sums were held only to a half | `Group.qualifies` is the one rule, and is applied last | 16 of 200, 0 |
| Q13: a qualifying cluster is in no candidate | It gave way to a linked group that raw edges then dropped | It gives way only to groups that are as tight, or are smaller and would qualify with twice their cut | 12 to 28 of 480, 0 |
| Q12: slices of exactly 256 accounts | The tree stopped at the limit, where worth was still rising | It grows to twice the limit. Under a best set that is too large, only parts of up to 32 count | 10 to 12 slices, 0 |
| Q14: with groups, no large candidate | The limit was half of the groups | Half of the accounts | 0 of 5, 5 |

Applying the rule to the sums as sent would not do for Q10: a sum of one pair is rounded by up to 9.1%, which lifts 68.5% over 70%.
The rule gets the worst case of the rounding, which the hub can tell from the sum's place on the scale.

**Cost.** A group within that rounding of the limit may go unlisted: a triangle needs up to 73%. `links` is still the sparsifier's,
since a sum of squares would tell the hub single amounts. Q13's fix is a margin and no proof: banks score disjoint sets, so a
cluster and its parts cannot both be scored.

**Tests.** `RingAnswersTest`, `RingSearchTest.aClusterDoesNotGiveWayToAPartThatOnlyJustQualifies`.

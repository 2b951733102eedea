# A candidate's conductance, `cluster` and `found_as` are wrong (Q8, Q4)

**Found by** a tester of answers.

**Conductance (Q8).** A ring with nearly all volume showed up to 1.0 for 0.001, since the rest was a difference of rounded sums.
Each bank now sends the volume outside all proposed groups, the hub adds the other groups, and the outcome (version 4) stores that
rest. It costs a bank one pass over its share's weights.

**With groups (Q4)** the hub placed members by its own draft, and 160 of 210 had the wrong `found_as`. Banks now count their
members by published cluster, in every round, for a few bytes a candidate.

**Tests.** `RingAnswersTest.aRingWithNearlyAllVolumeIsMeasuredAgainstTheRest` and `withGroupsACandidateLiesInThePublishedClusters`.

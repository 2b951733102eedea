# Unknown evidence is written as if known (U9, U4)

**Found by** a tester of analysts' work.

**Income (U9).** Without mirrors `received_abroad` was 0. Alignment tells a bank which peers pay each of its accounts, so a member
that a peer pays, with no positive mirror from it, is now stored as unknown and served as empty. A true 0 stays 0.
Test: `RingAnswersTest.incomeWithoutMirrorsIsUnknownButNoIncomeIsZero`.

That left a sum too low if only some payments were mirrored, and too high if a mirror came before its transfer. Only the paying bank knows, so it now sends
`Credits`, and an amount is known only if the mirrors give the same check sum. At first it counted only payments, and a tester of rounds showed that a missing refund of under 0.8% passed, and that a refund in data of 0.3 emptied a sound amount. It now counts payments less reversals, which every release stored alike.

| Option | Verdict |
|---|---|
| Compare each pair of banks' row counts | Under a live feed they never agree, so all would be unknown |
| A count and a rounded sum for each member | Built first. Where whole towns are candidates it added 6% to a round's bytes, and `BytesOfSoundRoundsTest` failed |
| 24 bits for every 32 ghosts | That test still failed, by 0.4% |
| **24 bits for each member, shared where over 1 ghost in 128 is one** | Chosen |

Cost: a message between each two banks, one more hop before the last sums, and one more reading of the bank's pairs.
Tests: `RingAnswersTest.incomeThatIsPartlyMirroredIsUnknown` and `whereAllIsMirroredAllIncomeIsKnown`.

**Who moved (U4).** Once the earlier clustering was deleted, `joined` became `member` and `left` rows vanished. Copying the leavers
forward would keep their ids beyond `--keep`, so the file says what is missing: `member_or_joined`, and one `left_unknown` row.
Test: `CaseTest`.

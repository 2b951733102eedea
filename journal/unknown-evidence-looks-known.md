# Unknown evidence is written as if known (U9, U4)

**Found by** a tester of analysts' work.

**Income (U9).** Without mirrors `received_abroad` was 0. Alignment tells a bank which peers pay each of its accounts, so a member
that a peer pays, with no positive mirror from it, is now stored as unknown and served as empty. A true 0 stays 0. If only some of
a peer's payments to a member were mirrored, the sum is still too low: only `reconcile` can see that.
Test: `RingAnswersTest.incomeWithoutMirrorsIsUnknownButNoIncomeIsZero`.

**Who moved (U4).** Once the earlier clustering was deleted, `joined` became `member` and `left` rows vanished. Copying the leavers
forward would keep their ids beyond `--keep`, so the file says what is missing: `member_or_joined`, and one `left_unknown` row.
Test: `CaseTest`.

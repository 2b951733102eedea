# A payment to a newcomer took back an equal one to a non-member (KC11)

**Found by** a tester of topics and loads, with a dated export that grew after a join.

**Cause.** A non-member's row is named without its bank, whose name may change as it joins. So the newcomer's row moved the saved copy, although the file still had both.

**Fix.** The copies that a batch still has with non-members do not move. The two rows may be in different batches, so a load that moves any sends its batches a second time, which adds what is then missing.

**Cost.** That second pass. If the rows are in different batches, the day may also be in doubt until `--resume`.

**Test.** `WithoutIdsTest`.

# Replayed offsets get other counts after a departure (RE2, open)

**Found by** the tester who checks a record of requests. A batch with offsets came again under a new key after its payees' bank had left. The reply was marked as replayed, with 84 owned and 16 outside for 100 and 0. Nothing was saved twice.

**Cause.** A stream keeps only ranges of offsets, so the reply is counted anew from the rows, by today's members.

**Why it stays.** No fix was built. The batch may first have come before or after the departure, and a stream would have to record its offset at each change of members.

**Test.** `OtherNamesTest` has it as a known bug.

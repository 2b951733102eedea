# A change of a row that never counted takes a payment back (KE9, open)

**Found by** a tester of clients. A stream with no versions had a booked row, and a pending or failed one with the same id. Deleting the second erased the first. So did setting a pending refund to 0.

**Cause.** Both rows have one name, and an update or a delete corrects whatever stands under it.

**Why it stays.** No fix was built. A table with one row an id may set its status as it deletes it, so leaving out a delete for its status would keep those payments.
The zero could be [refused](zeroed-refund.md) while a [mark](updates-that-rename-a-payment.md) shows a pending refund. But a cancelled refund keeps its mark, so every later zero for the payment would be refused too.

**Tests.** `OtherNamesTest` has both as known bugs.

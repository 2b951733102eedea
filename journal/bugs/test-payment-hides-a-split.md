# A test payment hid a split

**Found by** a tester of answers. A mule sent each payee 1 on the day before the money came, and the watched flow lost the split that followed.

**Cause.** A link has the date of the first payment in its three days, so the money seemed to leave before it came.

**Fix.** A link is judged by the first and last day that carry a twentieth of it (`Dealing.Bulk`). A quarter [dropped instalments](instalments-hide-a-split.md). Banks still name it by its first day. The day of its largest sum would not do: money that comes in two halves may be passed on between them. The `main` and `busy` lists are unchanged. A test payment of a twentieth or more still starts the link, which then lasts until the money moves.

**Test.** `WatchesTest.testPaymentsHideNoSplitAndNoGather`.

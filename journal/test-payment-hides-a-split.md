# A test payment hid a split

**Found by** a tester of answers. A mule sent each payee 1 on the day before the money came, and the watched flow lost the split that followed.

**Cause.** A link has the date of the first payment in its three days, so the money seemed to leave before it came.

**Fix.** A link is judged by the first and last day that carry a quarter of it (`Dealing.Bulk`). Banks still name it by its first day. The day of its largest sum would not do: money that comes in two halves may be passed on between them. The `main` and `busy` lists are unchanged. No cost.

**Test.** `FlowsTest.testPaymentsHideNoSplitAndNoGather`.

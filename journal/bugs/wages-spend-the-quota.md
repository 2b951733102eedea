# Wages spent the quota for watched flows

**Found by** a tester of leads. Five watched accounts each paid a firm with a payroll, and a sixth's plain chain lost its last payment.

**Cause.** [Any 16 wages passed for a split](wages-crowd-out-the-money.md), and first hops get the quota before any second.

**Fix.** Payments that add up to far more than the receipt continue it only if other like receipts explain the rest, and at most 16 fall on one day. Receipts alone would not do, since a firm has those too.

**Cost.** Five runs of four on one day pass for a payday. A firm with many like receipts and a few new like payments each day still looks like a mule, and uses quota.

**Test.** `WatchesTest.wagesFarBeyondAReceiptAreNoSplitOfIt`.

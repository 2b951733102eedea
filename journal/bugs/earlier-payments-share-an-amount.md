# Earlier payments counted as shares of an amount (VD5)

**Found by** a tester of the leads' fixes. A split of 200 into four was dropped beside ten earlier payments of 30, and a payment of 8 continued 200 beside twelve of 3,000.

**Cause.** The first fix divided an amount among all links within ten days, of any size and on either side of it. A flow's allowance was also divided evenly, so twenty small dead ends starved the real chain.

**Fix.** Only like payments that could pass the money on share it. The allowance is divided by money. No cost.

**Test.** `WatchesTest.aPayeesOtherPaymentsHideNoOnwardOne` and `norDoTheyMakeASmallOneItsShare…`.

# A payee's other payments hid an onward one (RC1)

**Found by** a tester of the core. A watched account's payee passed the money on, whole or in four parts, but the flow was a `pair` with no `omitted`. The payee had made five to nine small payments two weeks before. Release 0.5 showed the chain.

**Cause.** `Tracing` judged a payment by the account's others in three ways. It split the amount among all links of three weeks, it dropped a joint that crowding had taken to zero, and it saw only the account's 64 largest links.

**Fix.** `Sequels` judges every link of the account. An amount is split among [the like links that follow it](earlier-payments-share-an-amount.md). Money that is passed on in a like amount is always kept, and crowding only ranks it.
Keeping some links of each day and size would have saved a reading, but takes megabytes for each merchant.

**Cost.** A bank that is asked about a watch reads its cut twice for each of three steps, where it read it once.

**Test.** `WatchesTest.aPayeesOtherPaymentsHideNoOnwardOne`, in which the old code shows none of 11 onward payments. Its first two forms counted the background's pairs too.

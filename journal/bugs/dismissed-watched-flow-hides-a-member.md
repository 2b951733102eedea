# A dismissed watched flow hid a new member (VB4)

**Found by** a tester of the leads' fixes. It stayed dismissed and `steady` when an own mule's payee gave way to another at the same bank.

**Cause.** `Surroundings` kept the tags of the watched account's counterparties alone, and only counted other banks' other accounts.

**Fix.** It keeps the tag of every account that deals with one of this bank's in the flow. Those further off [came later](dismissed-flow-hides-a-distant-payee.md).

**Test.** `WatchesTest.aWatchedFlowChangesWhenAMulesPayeeIsReplacedAndOnlyThen`.

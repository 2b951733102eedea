# A dismissed watched flow hid a new payee at a third bank (RC2)

**Found by** a tester of the core. The flow stayed dismissed and `steady` when the second bank's mule paid another account at the third.

**Cause.** Accounts with no dealings at the watching bank had only a round's pseudonym, so they were counted and not compared. The [earlier fix](dismissed-watched-flow-hides-a-member.md) had left that.

**Fix.** An answer carries a keyed hash of each pair, which is the same in every round. A lasting pseudonym for the account would have been simpler, but lets the watcher link it wherever it appears.

**Cost.** About four bytes a step. The watcher can tell that an unnamed pair is last night's. An account that is [reached only by other pairs](second-way-changes-a-flow.md) counts as one that left and one that joined, as all of a bank's do after it changes its secret.

**Test.** `WatchesTest.aWatchedFlowChangesWhenAMulesPayeeIsReplacedAndOnlyThen`.

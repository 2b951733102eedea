# Removed banks could take a rebuilt hub

**Found by** the author of the rule for one bank of two, by reading. Seed 423939 of `MembersTest` showed that one such bank is enough, beside a member that has missed its removal too.

**How it showed.** Banks are removed while cut off, and have asked that another should leave. The hub is rebuilt, hears them and not that member, and removes it.

**Cause.** Neither they nor the hub knew of the removal.

**Fix.** Both can now know. A removed bank [is told](two-lost-banks.md) when it next calls the hub. And `leave` lists it in the hubs' keys, which outlast their data: such a bank's word about others does not count.
Taking its certificate away was rejected, since it may be the only bank that can [tell the hub of the newcomers](every-founder-leaves.md).

**What stays.** Of a single removal some mover keeps a [pledge](a-clerk-leaves-with-its-change.md). So this takes banks that were removed together, on the operator's word that they are stopped for good, and that run on. If they have not reached a hub since, and the keys are from before `leave`, then they and the hub have, byte for byte, what they would have if the hub and that member had been lost together, with no removal.
There the runbook promises that the rest go on without the hub's operator. Asking the operator in both cases would close the gap and break that promise.

**Cost.** None.

**Tests.** `FormerMembersTest`, with a `@KnownBug` for what stays, and `ChangingMembersTest`.

# Voters with different secrets published a round

O10, found by a tester of the operator's tools: with one voter gone and the wait overruled, two with different `bank.secret` files led and published.

**Cause.** The comparison ran beside a node that already served, once, and ended it only when no majority was possible.

**Fix.** The secret's fingerprint is the log's premise, in the `Stamp` of every vote and append. Voters that differ cannot make a majority, so neither
catches up or serves. `BankSecret` only explains and exits, and now compares every second. Comparing before the node starts was rejected, since
a voter that waits for the others would then have no status.

**Tests.** `LineageTest.votersWithDifferentPremisesMakeNoMajority`, `OwnSiteTest`.

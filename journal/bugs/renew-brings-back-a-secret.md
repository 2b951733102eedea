# Following `renew` brought back an old secret (O20)

**Found by** a tester of the operator's tools. `renew` said to copy the node's whole key folder, which put back a `bank.secret` that had been changed on the hosts. It
would have undone grants that were added to `tokens.json` there, too.

**Fix.** It names the three files that it wrote, and the manual names `consortium.pem` alone after `trust`.

**Cost.** None. **Test.** `OwnSiteTest`.

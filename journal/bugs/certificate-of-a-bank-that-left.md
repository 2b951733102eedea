# A newcomer needed the certificate of a bank that had left (OA10)

**Found by** a tester of the operator's tools.

**How it showed.** With every present site's certificate, a newcomer or a new standby could not start.

**Cause.** `consortium.pem` numbers the sites by their places, and a bank that has left keeps its place.

**Fix.** `trust --left BANK` fills the place with an authority whose key is thrown away, and `trust` names that option when a certificate is missing.
The list does not say who has left. Filling every gap unasked would turn a forgotten file into refused handshakes on the day of the admission.

**Cost.** None.

**Test.** `ChangingMembersTest.aRemovedBankLearnsOfItAndTellsARebuiltHub`.

## A hub's new keys did not list the bank

**Found by** reading. `trust --left` wrote no `keys/left`, so a hub with a new folder and that bank's certificate [counted its word](removed-banks-take-a-rebuilt-hub.md).
It now does. A certificate that later replaces another of that bank takes it off the list, or a mistaken `--left` would silence a member for good. The test is `TrustCommandTest`.

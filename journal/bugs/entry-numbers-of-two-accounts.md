# Two accounts' entry numbers collided (B11)

**Found by** a tester of the ledger. Under `--id-scope account` a receipt within the bank was refused, and `--correct` lost a payment.

**Cause.** The payee was part of a name only if the payer was at another bank.

**Fix.** The name goes by whose statement the row is from. A row also carries its name in the other statement, so that two legs with one number, and rows that release 0.5 saved, are still known.

**Cost.** Under that scope, a second digest and look-up for each row whose payee is at the bank.

**Test.** `GuardsTest.eachStatementNumbersItsOwnEntriesAndTwoLegsMayShareANumber`.

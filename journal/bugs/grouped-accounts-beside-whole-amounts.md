# Accounts that a spreadsheet had grouped loaded beside whole amounts

**Found by** a fixer, who had sample files saved again in the ways of spreadsheets. The account 4410123 became `4 410 123`, another vertex.

**Cause.** Such an id is refused if the row's amount is grouped alike, but the test needed decimals to tell a group from a fraction.

**Fix.** It asks instead whether the amount was read as 1,000 or more. Real ids of that form need `--literal-ids`.

**Test.** `DamageTest.accountsThatASpreadsheetHasGroupedShowBesideWholeAmountsToo`.

# Accounts that a spreadsheet had grouped in thousands were new accounts

**Found by** saving a sample again as spreadsheets do. `44120` came as `44,120`, and loaded with no word.

**Cause.** Ids are compared exactly, and only a decimal or an exponent showed that one had been a number.

**Fix.** In a file, an account is refused if it is grouped by the same mark as its row's amount. `--literal-ids` takes it.

**Not taken.** Refusing every such id: some banks print theirs in groups of three.

**Test.** `SameMeaningTest`.

# Stricter readers refused or misread ordinary files (IB5)

**Found by** a tester of the readers' fixes, with six files that 0.5 read rightly.

| Cause | Fix |
|---|---|
| A receipt's virtual IBAN renamed its account | It counts only if it holds the account's number |
| A reversed receipt was taken to reverse an equal return | Its roles and code are asked first |
| A part with only a header counted as ending its line | A part with no rows is not compared |
| A bounced cheque was refused for lack of a party | It is left out, unless it has a `UETR` or `TxId` |
| A fee that quoted its payment's amount contradicted its entry | A lone fee is worth its entry |

**Still open.** With no `from_bank`, a transfer between two of a bank's own codes is refused, since it looks like a receipt from another bank.

**Cost.** A cheque whose deposit named its drawer in another load stays counted if its bounce names none. **Test.** `ReportsTest`, `PartsTest`, and a `@KnownBug` in `BanksTest`.

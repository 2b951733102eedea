# Other banks' IBANs became the file's own accounts (I10)

**Found by** a tester of input files. With `from_bank` and no `to_bank`, 10 of 10 payees were published under the payer's bank.

**Cause.** IBANs were doubted only where both columns were absent.

**Fix.** `RowBanks` takes an IBAN with no bank for the holder's only if the row's other end is another bank's, or if some row shows that the holder has IBANs
with that bank code.

**Not taken.** Doubting every IBAN at an end with no column. That would refuse the commonest export, which leaves out its own bank and names the payee's.

**Test.** `BanksTest`.

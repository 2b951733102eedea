# A masked or mistyped IBAN became the bank's own account (I25)

**Found by** a tester of input files. Under `--iban-banks`, one masked id joined all who had paid it.

**Cause.** Whatever was no valid IBAN was the holder's.

**Fix.** Such an id is refused, unless its end must be the holder's. So is a plain number, if all of the holder's known accounts are IBANs. `--bank-names
=outsider` or `=BANK` settles both.

**Test.** `BanksTest`.

# NULL or NOTPROVIDED passed for a non-member (I9)

**Found by** a tester of input files. Under `--outsiders`, 0 of 12 payments to a declared member's IBANs were edges.

**Cause.** The IBAN was asked only where the cell was empty.

**Fix.** A placeholder names no bank, so the IBAN decides, and without one the row is refused. A member's IBAN also outweighs a name that is no member's.
`NAME=outsider` declares a non-member.

**Test.** `BanksTest`.

# A stored profile did not say whose a statement is (I20)

**Found by** a tester of input files. Under `--source`, a statement was refused although the profile named its BIC.

**Cause.** The holder was found first, since it says which bank to ask for the profile.

**Fix.** Where the options do not settle the holder, all banks that answer are asked for their names of banks.

**Cost.** Up to four seconds, if one of those banks is down. **Test.** `BanksTest`.

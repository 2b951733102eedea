# A member's name in other case was a non-member's (CA22)

**Found by** a tester of clients. Under `--outsiders`, rows with `SOUTH` were no edges, in files and in batches.

**Cause.** Any other spelling passed for another bank.

**Fix.** [The one resolver](bic-with-xxx.md) calls a name unknown if it differs from a known one only in case, accents, marks or leading zeros. It is refused
until it is declared.

**Test.** `BanksTest`.

# No Italian IBAN matched its bank's code (I8)

**Found by** a tester of input files. Under `--iban-banks IT09999=south --outsiders`, 0 of 20 payments were edges.

**Cause.** Italy and San Marino put a check letter before the bank's code, and it was kept.

**Fix.** The code's place comes from iban4j's table for each country. A declared start that has the letter, as old drafts did, loses it.

**Test.** `BanksTest`.

# A cooperative bank was taken for a member's branch (IB3)

**Found by** a tester of exports. With `RLNWATWWXXX=north`, the accounts of the bank RLNWATWWGTD became north's: 70 for 10.

**Cause.** A BIC covers its branches, but cooperative and savings banks have their central bank's BIC with a branch code of their own. Nothing in a BIC shows that.

**Fix.** `BicGroups` lists such groups. In one of them, an undeclared BIC beside a member's head office is refused, and `RLNWATWW*` declares all the others at once.
To doubt every branch of a BIC that is declared with `XXX` would refuse ordinary files, and miss the same bank declared by eight characters.

**The list** was first written by a model from memory. It was then checked against the national registries that the library schwifty collects: 11,306 BICs of 47 countries. All 36 entries were right.
Those showed six more whose branch codes are separate banks, above all the 210 BICs under RAIFCH22. Public lists of SWIFT codes showed ICRAITR1 and CCRTIT21. A bank with only a subsidiary or two under its BIC is mostly not listed.

The registries also give 177 and 310 Polish banks' names the very same BIC. So a bank code that `--iban-banks` declares now outweighs a group's own BIC, and any branch that is only covered.

**What stays.** In a group that the list lacks, a BIC still covers the rest unless they are declared. A row for another bank and one for a branch have the same form, and ISO 9362 calls both a branch.
To doubt a covered branch whose IBAN has an undeclared code would refuse each large German bank, which has hundreds.

**Tests.** `BanksTest.aCooperativeBankIsNoBranchOfItsCentralBank`, and the three after it.

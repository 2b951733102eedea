# A cooperative bank was taken for a member's branch (IB3)

**Found by** a tester of exports. With `RLNWATWWXXX=north`, the accounts of the bank RLNWATWWGTD became north's: 70 for 10.

**Cause.** A BIC covers its branches, but cooperative and savings banks have their central bank's BIC with a branch code of their own. Nothing in a BIC shows that.

**Fix.** `BicGroups` lists such groups. In one of them, an undeclared BIC beside a member's head office is refused, and `RLNWATWW*` declares all the others at once.
To doubt every branch of a BIC that is declared with `XXX` would refuse ordinary files, and miss the same bank declared by eight characters.

**What stays.** The list was written by a model from memory, and not checked against a directory of BICs. In a group that it lacks, a BIC still covers the rest unless they are declared.

**Test.** `BanksTest.aCooperativeBankIsNoBranchOfItsCentralBank`.

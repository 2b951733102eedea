# Two bank codes may be one bank or two (IB5)

**Found by** a tester of exports. north's file had no `from_bank`, and a transfer between two of north's German bank codes. It is refused, and 0.5 read it rightly.

**Why it stays.** A receipt from another German bank has the same columns, and differs only in the digits of its code. Taken for north's, its payer would be a second vertex, and the payment would count twice (I10).
Two rules were weighed: to accept a code of the same country, or any payer if `to_bank` also names other banks. Both misread a statement with receipts. Only a directory of bank codes could tell.
The file is refused only if no row shows the code to be north's, as a payee or as the payer to another bank. `--columns from_bank=` settles it.

A directory would not settle it either: the registries give one name to many banks, and many names to one. The two codes in the test really are two banks'. So the same bytes need both readings, and only a declaration can choose.

**Test.** `BanksTest.aPayerOfAnotherBankCodeIsWhatItsSourceDeclares` reads one file in both ways. `aBankMayHaveTwoBankCodes` is the known bug.

# A return to a virtual IBAN undid nothing (KE6)

**Found by** a tester of clients. An account paid under a virtual IBAN, and the return had its parties turned round. The payment kept its weight.

**Cause.** Any other account on the statement's own side was taken for the other party.

**Fix.** If neither party is the account itself, the one at another bank is the other party. Where the banks do not tell, the payment with the same reference does.

**What stays.** If the banks do not tell and the input lacks that payment, the parties are read in ISO's order.

**Test.** `ReportsTest.aReturnToAVirtualIbanUndoesItsPaymentWhicheverWayItsPartiesStand`.

# A virtual IBAN on a payment renamed its account (IB5)

**Found by** the fixer of the same fault in receipts. An account whose statement is headed by a domestic number took the only IBAN that its payments gave, so it could be another vertex each day.

**Cause.** The payer's IBAN was believed without a test. The test for receipts was weak too: the number 0000000013 was "held" by any IBAN with 13 in it.

**Fix.** One rule serves both sides: an IBAN renames the account only if it holds each part of the number, or ends with a short one after zeros. Otherwise the account keeps its number, as in 0.5, and the load says so.

**Cost.** An account that is headed by an internal id stays apart from its IBAN.

**Test.** `ReportsTest.aPaymentFromAVirtualIbanDoesNotRenameItsAccount`.

# A file dropped receipts from non-members that shared an id (B4, I34)

**Found by** a tester of the ledger and a tester of inputs. Three non-members each numbered their payments from 1. A file kept only the first bank's, and a batch kept all.

**Cause.** The client had its own copy of the rule for names, which lacked the payer's account. It also treated these rows as mirrors, whose conflicts are passed over.

**Fix.** `NameParts` says what makes a name, for the client and for the bank. Within a file, only a mirror's conflict is passed over.

**Test.** `WithIdsTest.eachNonMemberNumbersItsOwnPayments`.

# Credits passed by their field's name (KC10)

**Found by** a tester of topics. A `C` in `statement_type`, `txn_class` or `designation` was saved as a payment.

**Cause.** Words that excuse a mark, such as "state" and "nation", were searched for anywhere in the name.

**Fix.** Names are split into words. A short word for a place must end one, a word for a grade must end the name, and a class counts only with an owner such as "risk".

**Test.** The mixed topic in `RecordsTest`.

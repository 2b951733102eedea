# A nested `transaction.id` became the transfer's id (G6)

**Found by** a tester of feeds. Of 50 change events, 10 were saved, 30 were dead letters and 10 vanished as repeats.

**Cause.** Every nested field was passed on, and names are compared without their dots.

**Fix.** `RecordReader` takes only declared nested fields, compared with their dots. `Row.simplify` is unchanged, since voters use it. One exception is a currency beside
a nested amount: to ignore that would save yen as euros.

**Cost.** A nested field that worked by accident, such as `from.bank`, must be declared.

**Test.** `RecordsTest.onlyDeclaredNestedFieldsAndTheAmountsCurrencyAreRead`.

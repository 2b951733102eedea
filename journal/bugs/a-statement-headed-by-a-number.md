# A statement that was headed by a domestic number split its account (I35)

**Found by** a tester of input files. Receipts reached the IBAN, and payments left the number.

**Cause.** The heading's id was always taken.

**Fix.** `Survey` takes the IBAN that any entry in the input gives for its own side. Of several, it takes the one that holds the number, or refuses.

**Cost.** Such an input is read once more. A statement that 0.5 saved under the number needs `--correct` to load again. **Test.** `ReportsTest`.

# A wrong rate could not be corrected (CA5)

**Found by** a tester of clients. `--correct` said "already saved".

**Cause.** Converted rows are compared as they were written, whatever the sender says.

**Fix.** Under `Correct` or a higher version, another converted amount corrects.

**Test.** `GuardsTest.aCorrectionGivesAPaymentItsDayOrItsRate`.

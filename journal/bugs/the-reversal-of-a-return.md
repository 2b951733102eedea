# The reversal of a return did not bring its payment back (I13)

**Found by** a tester of input files. An account that was 800 poorer had an edge of 0.

**Cause.** The two marks were joined by "or".

**Fix.** A reversal restores a payment if the input has the return or reversal that it mirrors. Otherwise the parties' roles, an earlier payment or the code's
family must show that it undoes one. Where they point the other way it is refused, until it is loaded with the entry that it reverses.

**Not taken.** Joining them by "exclusive or": banks also give a plain return both marks.

**Test.** `ReportsTest`.

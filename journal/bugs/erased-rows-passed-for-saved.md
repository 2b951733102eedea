# Erased rows were called already saved (B27)

**Found by** a tester of the ledger. After a window of one day, the file could not be loaded under a longer one.

**Cause.** Names stay three days, and nothing asked whether their bin was erased.

**Fix.** An erased row with a booking day is saved anew, since it can count only once. An undated one would get a second window: a file is refused until its sender says, and a feed's replay stays a repeat.

**Not chosen.** Forgetting the names with the rows would refuse a feed's replay inside the promised three days.

**Test.** `GuardsTest.erasedRowsAreSavedAnewButUndatedOnesOnlyOnTheSendersWord`.

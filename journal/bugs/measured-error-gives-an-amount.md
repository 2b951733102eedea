# The measured error gave away an amount (R1)

**Found by** a reader of the code. When a bank samples nothing, its measured error is the rounding of one weight. Sent as a full double, it
undid that rounding: the hub computed three amounts of three to the cent.

**Fix.** `UploadHeader` rounds every figure up to hundredths as it writes it. That was the only place where a double crossed a link
without a scale. Hundredths alone would still tell a weight to 1%, so the bank also reports no less than the largest error of rounding, which makes 0.1.
A bank accepts at most 0.88 ε, so the rounded figure stays within any ε from 0.1.

**Cost.** `errors.measured` is up to 0.01 higher, and never under 0.1.

**Test.** `DisclosureTest.theMeasuredErrorDoesNotUndoTheRoundingOfAWeight`.

## The same mistake in reasons

A reader of the code suspected that an exception's message could reach the hub. It could: a rank quoted whatever a voter or its leader had
thrown, and a team's last cause is told to the hub. No such message with an account in it was produced. `RpcException.reason` now gives the text only
of the exceptions that are written to be told, and otherwise the type. `RpcTest` checks it.

# A time outranked every numbered version (CA24)

**Found by** a tester of clients. After one export, the feed's deletes were skipped.

**Cause.** Both are stored on one scale.

**Fix.** A version of the other kind counts as none, so the row repeats, corrects as an update, or is refused. The kind is told by the stored number's range, which holds for old names too.

**Test.** `GuardsTest.aTimeDoesNotOutrankANumber`.

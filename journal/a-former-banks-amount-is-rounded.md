# An export rounds the amount of a bank that has left (RH1, open)

**Found by** two testers of recorded requests, once each. An export that was made after a bank had left gave its amount as 4348490 for 4351867.63. Exports are said to be exact.

**Likely cause.** Only a bank's own voters know its exact amount, and all other sites have it rounded. After the departure, the export no longer asks that bank. This was not traced.

**No fix was tried**, and no test shows it.

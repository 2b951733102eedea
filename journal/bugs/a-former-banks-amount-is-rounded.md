# An export rounds the amount of a bank that has left (RH1, open)

**Found by** two testers of recorded requests, once each. An export that was made after a bank had left gave its amount as 4348490 for 4351867.63. Exports are said to be exact.

**Cause.** Only a bank's own voters know its exact amount, and all other sites have it rounded. `Export.manifest` asks the banks in `cluster.json`, and `leave` takes the bank out of that file.

**Why it stays.** A bank that has left may be lost for good, and then the exact amount is nowhere. To hand it to another site beforehand would break the promise that no exact amount crosses a link. No test shows it.

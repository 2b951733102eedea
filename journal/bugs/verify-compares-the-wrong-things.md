# `verify` compared the wrong things

**Found by** a tester of clients. After `run --banks … --skip outsiders` it failed a sound export, since it took the banks from the file. And `--central`
took a run of another k, and then reported a false break of Quality, or none.

**Fix.** The banks are the manifest's. A run with another number of clusters and islands, or of clustered accounts, is refused.

**Cost.** None. **Test.** `OneNodeASiteTest`.

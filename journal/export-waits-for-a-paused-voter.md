# `export` waited 30 minutes for a paused voter (F22)

**Found by** a tester of files. **Cause.** A download had one limit for the whole body, which had to fit the largest.

**Fix.** The limit is gone. A download is given up when nothing has arrived for a request's timeout, and goes to the next voter.

**Cost.** None. **Test.** `SiteClientTest`.

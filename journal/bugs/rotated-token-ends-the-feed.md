# A rotated token ended a running feed (G28)

**Found by** a tester of feeds. It got 401 after the grace.

**Cause.** `SiteClient` read its token once.

**Fix.** After a 401 it reads `cluster.json` again, and repeats the request if the token there is another.

**Test.** `SiteClientTest.aRefusedTokenIsReadAgain`.

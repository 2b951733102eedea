# A look-up got 304 after a new clustering (VB2)

**Found by** a tester of the leads' fixes. A client that sent `If-None-Match` kept the old cluster and ring.

**Cause.** The new `ETag` stands for the notes alone, and Javalin answers 304 whenever it equals that header.

**Fix.** The server drops the header before Javalin sees it, for every route. A tag of the whole reply would have made each round refuse changes to notes that nobody had touched.

**Test.** `JettyTest.aReplyIsSentWholeThoughItsTagIsTheCallers`.

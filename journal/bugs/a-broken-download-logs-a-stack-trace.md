# A download that broke off logged a stack trace (J26)

**Found by** the keeper of [an outside record](../an-outside-record.md).

**How it showed.** Javalin logged an error with an `IllegalStateException`.

**Cause.** Aborting Jetty's channel left it in a state that Javalin took for an asynchronous request.

**Fix.** The connection is closed instead.

**Test.** `DownloadsTest`.

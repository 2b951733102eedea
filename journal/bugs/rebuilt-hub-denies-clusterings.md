# A rebuilt hub said that nothing had been published (RA8)

**Found by** a tester of the core.

**How it showed.** For 30 s, `latest` gave an unmarked 404.

**Cause.** The hub went by its own log, which had yet to hear a bank.

**Fix.** It answers 503, and marks its lists, while a bank has a newer clustering, or while it has heard none on a log that may be empty or restored.
At first that 503 also displaced the reason why a restored hub cannot tell how its last round ended, which `RestoredSitesTest` caught.

**Cost.** A new cluster's hub also answers 503 until it hears a bank. **Test.** `LostSitesTest`.

# A lost standby's alert said that rounds were refused (T11)

**Found by** a tester of privacy and monitoring.

**How it showed.** With the standby stopped, `CrosscutSiteUnreachable` fired while a round was published.

**Cause.** The rule took all peers.

**Fix.** It leaves out links for which the new `crosscut_site_needed` is 0. Leaving out the name `standby` would be wrong after a takeover.

**Test.** `packaging/alerts-test.yml`.

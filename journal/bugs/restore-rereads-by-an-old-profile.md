# A restored bank's records were read by the backup's profile (G11)

**Found by** a tester of feeds. Payments of 50,000 became reversals.

**Cause.** The consumer took whatever profile the bank had.

**Fix.** The metadata of the group's offsets holds a trail: digests of the rules by which each range was read. The brokers keep it, so it outlasts the bank. The feed
reads lost records only as far as today's rules match, and then stops until the profile is declared again, or `--accept-profile`. Remembering the profile in the consumer
would not outlast its restart.

**Test.** `HistoryTest.aRestoredBankGetsWhatItHadAndNothingElse`.

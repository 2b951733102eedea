# A test of lasting ids passed by its seeds (J30)

**Found by** a review of the tests. `RoundTest` had failed on one draw, and then took the mean of six seeds for the share of accounts that keep their id under `textbook`.

**Cause.** That method only matches ids, and each round draws another sample, so its clusters differ. With seeds 1 to 24, the share is 0.68 once, 0.74 to 0.91 seventeen times, and over 0.99 six times. The manual promises no share.

**Fix.** The product is unchanged. `mostAccountsKeepTheirIdUnderTheTextbookMethod` takes all 24 seeds, keeps the old limits on the least and the mean, and allows two under 70%.
Each pair of rounds must also give every id to its clear heir, which holds whatever the seed. The test with seventeen ranks checks that with one seed, and no longer the share.

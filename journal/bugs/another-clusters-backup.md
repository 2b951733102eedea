# Another cluster's backup was restored, and expelled a bank (P3)

**Found by** a tester of restores.

**How it showed.** A rehearsal's backup of north gave the real north 63 rows for 1,000. A bank that had left the rehearsal was then out of the real cluster.

**Cause.** `restore` compared only the site's name.

**Fix.** A voter notes its site and the keys of all sites' authorities in its data folder (`Home`), and so in every backup. `restore` and a starting voter want the same site and one authority in common.
The site's own authority alone would not do, since the remedy for a lost `ca.key` replaces it.

A bank's backup from 0.5 has no such file, but has the keys of its watermarks, which come from `bank.secret`. A hub's has nothing of the kind, so `restore` takes it and says that it cannot tell.

**Cost.** If all those keys were replaced, a restore needs `--new-keys`.

**Test.** `AfterALossTest`, `RestoreTest`.

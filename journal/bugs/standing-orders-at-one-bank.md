# A bank with only standing orders lost them (B1)

**Found by** a tester of the ledger. February's undated file for all banks had only two standing orders for south. It was taken with exit 0, and those were left out, also under `--as-new`.

**Cause.** Each bank's share was judged alone. South's was wholly saved and north's wholly new, so nothing was in doubt.

**Fix.** `Verdict` adds up each day's counts over all of a file's banks, and `Overlap` is the one table of findings and options. A load's id is now that of the whole file, since an id for each
share made south's February pass for January's own load. A bank's `LoadNote` keeps the days that the first run chose to add again.

**What would not work.** Summing alone refuses a file that is run again after one bank's restore, since one bank has the day and the other lacks it. So a file that the banks know is still judged bank by bank,
and only for what another load has saved since.

A folder's files are judged apart. One with the very rows of an earlier load is that load again, and `ingest` says so.

**What stays.** If a load is killed halfway at a bank, and another file with some of its rows is loaded before it is run again, the bank cannot tell whose those rows are. `--as-new` is then refused.

**Cost.** None that shows. `crosscut bench bulk --accounts 300000` loaded 4.5 million rows in 8.4, 9.9 and 8.6 s, against 12.3, 9.0 and 8.9 s in 0.5, alternately on 32 idle cores.
That build also had the ledger's new rules.

**Tests.** `WithoutIdsTest`, and `JobStory` in `NightsModelTest`, of whose 36 stories 22 fail on 0.5.

# Any outage let a parted standby depose the hub (RA5, OA11)

**Found by** testers of the core and of the operator's tools.

**How it showed.** The takeover never ended, and neither hub ran a round.

**Cause.** The standby was promotable if any bank lacked any site.

**Fix.** The banks must themselves lack each bank that the standby does. At first a bank's lacking the hub also sufficed, which left the same bug for a hub that returns.

**Cost.** None.

**Test.** `LostSitesTest`.

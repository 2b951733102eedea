# Another bank's outage let a parted standby depose the hub (RA5)

**Found by** a tester of the core.

**How it showed.** The takeover never ended, and neither hub ran a round.

**Cause.** The standby was promotable if any bank lacked any site.

**Fix.** Some bank must lack the other hub, or the banks must themselves lack each bank that the standby does.

**Cost.** None.

**Test.** `LostSitesTest`.

# A missed first night, and clocks that change at midnight (O14)

**Found by** testers of the operator's tools.

A hub that was down at its first scheduled time skipped that night: with no round in its log, the schedule counted from the start of
the process. Each voter now saves when it first ran with a schedule. No alert could tell either, since `CrosscutClusteringOld` needs a
clustering. `CrosscutNoClustering` fires for a site that has run for 26 hours without one.

In Greenland the clocks skip from 23:00 to midnight. Yesterday's 23:30 then lay in the future, no round counted for it, and the
schedule ran round after round, which pushed the kept clusterings out. The last slot is now the latest that is not in the future,
whichever day it belongs to.

**Tests.** `NightlyTest`, which tries every zone's changes since 2010, and `alerts-test.yml`. **Cost.** None.

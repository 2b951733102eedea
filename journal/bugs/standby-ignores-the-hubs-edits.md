# A new standby ignored the hub's edited settings (OC4)

**Found by** a tester of the runbook.

**How it showed.** After `up --standby`, the standby had neither the hub's `takeover_after` of never nor its schedule.

**Cause.** It was made like the hub, and then written again from the cluster's first options, since only the edits of existing nodes were kept.

**Fix.** It takes the hub's choices, with that command's options.

**Cost.** None.

**Test.** `SettingsTest`.

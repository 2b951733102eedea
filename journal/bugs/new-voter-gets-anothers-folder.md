# A new voter was given another's data folder (OC3)

**Found by** a tester of the runbook.

**How it showed.** A local voter's `data` was edited to another disk. The voter from `add-voter` exited, and every later `up` failed and stopped all sites.

**Cause.** A new node copied that path unless it ended in its model's name, which is right only on another host. And `up` stops all that it started when anything fails, though only a running site can give a newcomer up.

**Fix.** Beside its model, a new node gets folders of its own for data and keys. An addition that `up` cannot finish leaves the other nodes running.

**Cost.** None.

**Test.** `SettingsTest`, for the folder.

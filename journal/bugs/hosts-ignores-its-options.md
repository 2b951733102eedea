# `hosts` took options and ignored them (T12)

**Found by** a tester of privacy and monitoring.

**How it showed.** With a standby in the list, `hosts … --no-flows` on an existing folder exited 0 and said to copy the files. Flows stayed on.

**Cause.** The command went to add the standby before it looked at any option.

**Fix.** It refuses every option that differs from the folder's settings, and a `--site` that is not the folder's. If the standby is there already, it says that it changed no `node.json`.

**Test.** `SettingsTest`.

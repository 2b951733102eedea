# `up` undid a bank's refusal to search for flows (T1)

**Found by** a tester of privacy and monitoring.

**How it showed.** A bank set `policy.flows` to false in its `node.json`. After a plain `down` and `up` it sent its scores again.

**Cause.** `up` wrote every `node.json` anew from the one policy in `local.json`.

**Fix.** Each file is the only source of its own settings. `up` applies the options that were given to each, and says which files it found edited. Comparing old and new cluster-wide values would not do: `up --no-flows` would then miss a bank that had turned flows on by hand.
A misspelled field was passed over in the same silence, and is now refused.

**Cost.** A node with an unknown field in its `node.json` does not start, and `up` no longer replaces a file that it cannot read.

**Test.** `SettingsTest`.

# Operators' commands that were killed

**Found by** a tester of the operator's tools, who killed each command before each of its renames.

- `renew`, killed between its two files, left a key that was not the certificate's. Nothing showed until the node's next start failed. The key file now holds
  both keys until the certificate has changed, and a node takes the one that fits. A running node also checks its key, which covers a copy to the host that broke off. `KeyFoldersTest`.
- A local `add-workers`, killed and run again, listed its worker twice. The listing now replaces one of the same name. `InterruptedCommandsTest`.
- Tokens, keys and configuration were renamed into place without syncing their folder. All now use `Disk.publish`. The tester's trace of system calls shows it; no test in the project does.

Later testers of the clients and of the runbook found these:

- A first `up`, killed while it made keys, left a folder that `up` refused as not empty. The folder is now marked with `local.json.draft`, which becomes `local.json` in the
  last step. No node can run before that, so the next `up` may delete what was made. Taking a missing `local.json` as the sign would have erased a cluster that had only lost that file. `InterruptedCommandsTest`.
- `retire`, killed after it had revoked the worker, left it listed, so `up` waited five minutes for a node that could not join. `up` now completes the retirement. `InterruptedCommandsTest`.
- With most of a site's disks lost, the last `start` waited five minutes in silence for what only the runbook's next step, an overrule, can give. It now returns with the voter's
  reason. Any wait of over 20 s for a node also shows what it waits for. `LostDisksTest`.
- `retire` printed the JVM's warning about the Vector API, being absent from the launcher's list. `LauncherTest`.
- After a killed `add-workers` and a `retire` of its worker, the next one took a voter for its new worker, and broke that voter's `node.json`. It took the last names
  of a list that had dropped the retired one. It now passes over retired names. `InterruptedCommandsTest`.

**Cost.** A node checks one signature a second.

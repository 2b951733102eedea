# Operators' commands that were killed

**Found by** a tester of the operator's tools, who killed each command before each of its renames.

- `renew`, killed between its two files, left a key that was not the certificate's. Nothing showed until the node's next start failed. The key file now holds
  both keys until the certificate has changed, and a node takes the one that fits. A running node also checks its key, which covers a copy to the host that broke off. `KeyFoldersTest`.
- A local `add-workers`, killed and run again, listed its worker twice. The listing now replaces one of the same name. `InterruptedCommandsTest`.
- Tokens, keys and configuration were renamed into place without syncing their folder. All now use `Disk.publish`. The tester's trace of system calls shows it; no test in the project does.

**Cost.** A node checks one signature a second.

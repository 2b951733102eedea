# `overrule` and `replace` acted on the wrong folder, or refused

O15, A7, O21 and P1, found by testers of the operator's tools.

| It showed as | Cause | Fix |
|---|---|---|
| After a move, `overrule` wrote under the old path | It trusted the paths in `cluster.json` | A node's data is found from its own configuration |
| As root, it locked the node out of an empty folder | It made `log/` as root | A new folder goes to its parent's owner, or the command refuses |
| `replace` refused with two of five down | It wanted every other voter | A ready majority is enough, and it waits until the node has caught up |
| On real hosts, `replace` renamed a running voter's data, then failed | It checked last that the cluster is local | It checks first |

**Tests.** `LostDisksTest`, `VoterFolderTest`.

# One bad folder at a leader cost the round, or held it for ever

**Found by** a tester of rounds. Syncs under `files/` failed at one leader of three, while its log still synced: the round was refused after 64 attempts, and
`status --check` passed. When they hung instead, the round never ended.

**Cause.** Only the log's folder was probed, so the leader never gave way. And the limit on a round's stillness was its supervisor's, which ends with the team.

**Fix.** `FolderProbes` tries the data folder, `files/`, `messages/`, `ledger/` and the checkpoints in turn: it makes a file, writes, syncs where the product
does, and reads back. A failure, or a wait of 15 s, is a `disk` trouble, for which a leader gives way and a voter gets no rank. Such a voter still votes and saves,
or a bad folder at every voter would stop ingest. One file can hang while probes pass, so `Conclusion` also watches a leader that stores a result: after
60 s with no new file it offers the lead, and after 180 s it refuses the round.

| Fault, at a leader of three | The round |
|---|---|
| `files/`: syncs fail, reads fail, syncs hang | Published in 7, 7 and 20 s |
| `messages/`: writes fail, reads fail, writes hang | Published in 8, 4 and 21 s |
| At a site's only voter, `files/`: syncs fail, syncs hang | Refused for that voter's disk, in 123 and 184 s |

| Option | Verdict |
|---|---|
| Watch the product's own syncs | A large file's sync may take long on a sound disk, and nothing would show a recovery |
| Probe every child of the data folder | `lost+found` would be a trouble |
| A fixed time for storing | A large result on a slow disk would be passed from leader to leader |

**Cost.** A thread, and a probe every 0.4 s at each voter, about two syncs a second. A site's only voter refuses rounds while any of these folders fails.

**A deleted folder.** A tester of clients' records deleted `files/` under a leader, and rounds were refused for a full disk: a path that is not there has no free space, and the probe took
it for one that was yet to be made. Now each folder has its `FolderUse`. The store makes its own again, and fetches what it held. One that cannot be made again, such as the checkpoints', is a
trouble. `audit/` and `sent/` are probed by a thread of their own, and their faults are only told, since rounds can do without them. The same search showed that a deleted audit log went on
taking lines, into a file with no name. It now begins a new one, which costs a `stat` a line.

**Tests.** `BadFolderTest` on real processes, `ConclusionTest`, `FolderProbesTest` and `AuditTrailTest`.

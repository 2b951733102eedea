# A voter that reloaded its disk voted without what it had acknowledged

S5, found by a tester of saved data, who also suspected a disk swapped under a running voter.

**How it showed.** A failed sync garbled a follower's last entry, the leader crashed, and 200 acknowledged transfers vanished.

**Cause.** A reload inside the process skipped the survey unless it saw damage, and this looked like a torn write. A voter whose folder was
moved away went on acknowledging into its open files.

**Fix.** A voter remembers how far it had synced, and surveys again unless the disk still has that much, under the same lineage. Before each sync,
and every heartbeat, it checks that its lock file and `CommitMark` are still the ones at their paths. Surveying after every reload was
rejected: a voter that copies a checkpoint while another is down would then stop the site.

**Tests.** `LostWritesTest`. **Cost.** A `stat` and a read of 8 KiB for each sync.

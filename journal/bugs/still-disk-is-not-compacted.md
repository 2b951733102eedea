# A still disk was taken for a compacted one

**Found by** `GrowthTest`, in one of three runs on a crowded machine. It saw 1.4 MB grow to 3.9.

**Cause.** The test measured once the folder had not changed for 8 s, but compaction waits for an idle log and for merges, which may take longer. That run was not traced. A wrong guess was the longer wait of small logs, which ends at 16 KiB.

**Fix.** The test looks up to eight times. Its bound on the size is unchanged.

**Test.** `GrowthTest`.

# A restored bank has lost data until it proves otherwise (K2, O2)

**Found by** a tester of saved data and a tester of the operator's tools.

**How it showed.** A bank was restored from a backup and published without acknowledged transfers, unnoticed, if they came in its
last second, if the hub was lost too, if `bank.secret` had changed, or if they came while an earlier loss awaited `accept-loss`.

**Cause.** The only evidence was the hub's watermark, and its absence counted as proof that all was well.

**Fix.** The rule is turned round.

- A voter knows whether its folder is a copy: `Origin` writes a file that records its own inode and time of birth, anew at each
  start. A leader that finds a copy, and no majority of folders that were vouched for, logs `Doubted`. So does every overrule.
- A watermark that cannot be read counts as lacked. The folder keeps the keys of earlier secrets, so a change of secret alone is none.
- Watermarks go on while a loss awaits the operator, and name that loss. Without the name, a second restore of the same old backup
  would have passed for whole.
- One proof clears a copy. A bank's only voter that stops in good order leaves a watermark marked as its run's last. A copy from an
  earlier run that goes through it has lost nothing. The run that was copied proves nothing, since the bank may have been started
  again and never reached the hub.

**What cannot be fixed.** If a snapshot of the whole disk is rolled back, every bit that the voter can read is as it was. If no
watermark left after the snapshot, the hub's are too. No program can tell that from a restart. Only an acknowledgment that waited for
the hub could, and ingest must go on without the hub. So the runbook has every restore end in an overrule, which is logged. The same
holds for batches in a run that never reached the hub, after a clean stop with no batch since the backup.

**Tests.** `RestoredDataTest` (two), `OriginTest`, `RestoredSitesTest`.

**Cost.** A bank whose only folder, or most of whose folders at once, are copied to new disks needs `accept-loss` although nothing is
lost. So does every overrule.

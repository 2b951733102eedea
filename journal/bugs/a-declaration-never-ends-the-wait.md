# Below level 3, declaring a source again never ended a restored bank's 503 (OC1)

**Found by** a tester of the runbook, with a backup from 0.5 and a profile that had changed twice since.

**Cause.** The bank knew a new declaration only by its position being past the leap, which level 2 cannot log.

**Fix.** A declaration during a loss is noted under the key of an empty batch, which every level takes.

**Test.** `RecoveryTest`.

# A bad bit was sealed into a checkpoint

**Found by** a tester of the core. One bit went bad in a leader's new segment before its next checkpoint, and then a follower was replaced. The follower
copied that checkpoint again and again. The next round made the leader meet the damage, and with two voters damaged the bank waited for an overrule,
although the third was whole.

**Cause.** A checkpoint's SHA-256 was taken from whatever the file held by then. The lender's check against that hash passed, the borrower's restore failed, and
the log that could have mended the file had been deleted. A site's only voter would have lost its data in the same way.

**Fix.** After a new file is hashed, `Machine.verify` checks it by the checksums that it was written with. Damage before the hash fails that check, and
damage after it fails the hash. If a file is bad the checkpoint is dropped, and the voter reloads from the one before and its log, with no help from others.
It covers every kind of file, at banks and at the hub.

| Option | Verdict |
|---|---|
| The borrower tells the lender that its restore failed | Too late: the lender's log is gone, and a lone voter has no borrower |
| Hash each file as it is written | Five writers would change, one of which writes at two places at once |
| Verify before sealing | Chosen |

**Cost.** Each new file is read once more, with CRC32C, on the thread that hashes it. Entries do not wait for that. It was not timed.

**Tests.** `RecoveryTest.aFileThatWentBadIsNotSealedIntoACheckpointAndTheLogMendsIt`, and `DamageTest` for each format.

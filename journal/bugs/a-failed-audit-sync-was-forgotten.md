# A failed sync of the audit log was forgotten (Y4)

**Found by** a reader of the code.

**How it showed.** It was not seen in a run. Linux tells of a failed write once, so a second sync succeeds and the lines never reach the disk.

**Cause.** The trail tried again through a new handle, and success cleared the trouble.

**Fix.** Lines stay in memory until the handle that wrote them has synced them. After a failure they are written again as a new file, and readers skip the old file's copy. A new process writes the newest file's bytes again in place, since it cannot know of an earlier failure.
The old test demanded that a later sync clear the trouble, so it was replaced.

**Cost.** Up to 4 MiB are written before the first line after a start.

**Test.** `AuditTrailTest` fails one sync, and then takes the unsynced bytes away.

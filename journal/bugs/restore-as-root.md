# A restore as root locked the node out (P12)

**Found by** a tester of restores.

**How it showed.** With the data folder set aside, `restore` exited 0, and the voter then exited with "permission denied".

**Cause.** It made the folder as root, and handed the files to that folder's owner.

**Fix.** Like `overrule`, it gives a new folder to its parent's owner. Both use `Disk.createForOwner`.

**Cost.** None.

**Test.** `RestoreTest`, if it runs as root.

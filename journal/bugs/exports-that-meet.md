# Exports that met, or needed more than they use

**Found by** a tester of clients.

| How it showed | Cause | Fix |
|---|---|---|
| Two exports into one folder both exited 0, and left the tables of one clustering beside the manifest of another | No lock | They take turns (`Draft`) |
| A killed export left account ids in a hidden folder for good | Only the same process cleaned up | The next one removes it, which the lock makes safe |
| `export` failed while the hub was down or the link paused, though every bank served the clustering | It read the tables at the hub, and took the link's count for required | It reads at a bank unless the hub is ready, and does without the count |

**What lost.** A lock file that stays: programs list the folder. So it is deleted, and a waiter checks that the file it locked is still the one there.

The first version removed every name that began with `.export-`, a user's own too, as a tester of these fixes found. The draft now has one fixed name.

**Cost.** The files are now synced before they get their names. **Test.** `InterruptedCommandsTest`.

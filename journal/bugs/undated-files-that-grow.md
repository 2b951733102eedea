# Next month's standing orders passed for a grown file (J3)

**Found by** a tester of files. February had January's 40 standing orders and one more, with no dates. 41 of 81 transfers were saved, with exit 0.

**Cause.** An undated file that began or ended with an earlier load, or had all saved rows, was taken for a growing export. The two have the same bytes.

**Fix.** An undated file is either an earlier load again, by a digest of all its rows, or is refused as soon as it has one row in common. That also holds for a file with fewer rows than before,
which is what a cancelled standing order gives. The search at a file's ends is deleted.

The digest has the names of non-members, so a file is still known after one has joined.

**Cost.** A job with a growing, undated export needs `--resume`.

**Tests.** `WithoutIdsTest`, `FilesTest` and `NightsModelTest`.

# An older file with updates undid later ones (KE1, OE1)

**Found by** a tester of clients, and a tester of restores. Monday's change file was loaded again after Tuesday's, or for another bank that had been restored. Its updates applied again with exit 0, also under `--resume`.

**Cause.** Only a row that conflicted was [checked for later corrections](file-again-after-corrections.md). An update never conflicts.

**Fix.** A bank numbers the files that have updates, as they begin. Each saved row records how many of those are older than it, and a file's update leaves a newer row alone unless its version is higher.
`ingest` then [refuses or notes it](a-file-that-undoes-a-correction.md), as for other rows. Under `--correct`, or in a replay after a loss, the file counts as the newest.

**The first fix had three faults (FE3 to FE5),** which a tester of the changes found. A file got its number only with its first saved update, so one that was killed sooner, or changed nothing, had none. Now a header tells each batch, and all are sent.
And a late feed's insert passed for newer than a running load's update. Such an insert now counts as older, unless a file's delete has already left a mark under its name.

A later tester of clients had Tuesday's file put back what Monday's killed load had not yet changed (KI8). Those updates were repeats and recorded nothing, so finishing Monday's undid them. A file's repeated update now renews its row's number, unless the row is from before level 3.

**Not taken.** Skipping every corrected row of a known file would drop the updates of a killed load. A record that the load had ended would not help one that is finished after the next night's.

**Cost.** Two or three bytes a name, once a bank has had such a file, and a name for each unknown id that it deletes. It needs level 3, and a file that was first loaded at that level.

**What stays.** A bank goes by the order in which files first reached it. If it missed all of Monday's and then got Tuesday's, Monday's counts as the newer there. Tuesday's then needs `--correct`.

**Tests.** `OlderChangesTest`, and the table's changes in `NightsModelTest`.

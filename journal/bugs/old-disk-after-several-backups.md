# After a restore from several backups, a returning disk erased the site

**Found by** a tester of the core.

**How it showed.** Two of three voters got their own backups, the site was overruled, and it saved and published 7,200 rows. Then the third voter's disk from before
the restore came back, with a higher term. It was elected, and all three had 2,200. With all three disks rolled back, the overrule did not stop rounds either.

**Cause.** With most disks intact, the survey took the site for proved, and spent the order without drawing a generation. So two histories had one `Lineage`.

**Fix.** When all voters start at once, none can show that their disks are not all old. So an order then always counts. Without an order they still begin a new
generation, and a disk that went on elsewhere stays out.

| Option | Verdict |
|---|---|
| Only let the order count | A restore that was started before its overrule, or never got one, could still be erased |
| The voter with the longest log draws, as after an overrule | If its disk is full, the other two would wait for it |
| Derive the id from the log's end | The history that was given up may have restarted at that same entry |
| **Derive it from a nonce of each voter** | Chosen. All compute the same id, and none waits. |

I first took "no voter is whole" for "all start at once". A tester of restores then restarted the one whole voter while two were catching up. It alone began a generation,
and the site never had a leader again. A voter now has a nonce only while it waits to be admitted.

If one stale voter runs through the restore, there is no such start. That is [another bug](two-histories-in-one-lineage.md).

A later reading of the code showed that a disk which stays out voided the order: it counted as an empty one with no nonce, so the start did not look cold. A restored
bank would then not have been put in doubt. It now keeps its nonce. `SurveyTest.aDiskThatStaysOutVoidsNoOrder` failed before.

**Tests.** `LineageTest.aLostDiskThatTurnsUpAfterARestoreNeitherErasesNorIsErased`, `SurveyTest`.

**Cost.** About 45 bytes in the lineage for each restart of a whole site. An overrule that proves needless, because the last voter came back after all, may ask for `accept-loss`. If a site starts with one folder missing, and that disk later turns up with entries that were never committed, it stays out until it is emptied.
